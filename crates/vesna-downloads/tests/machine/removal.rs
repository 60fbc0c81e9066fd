use std::path::Path;

use vesna_downloads::{Action, DownloadState, Presence, Removal, SavedFile};

use crate::harness::{Harness, create_hash, create_request};

#[test]
fn request_stays_listed_until_its_file_is_deleted() {
    let mut harness = Harness::new();
    let id = harness.download_file(1, "a.mp3");
    harness.downloads.remove_requests(harness.now, &[id], Removal::DeleteFile).unwrap();
    harness.run_actions();
    harness.pending.clear();
    harness.downloads.handle_removed(harness.now, id, false);
    assert_eq!(harness.get_state(id), DownloadState::Completed);

    harness.downloads.remove_requests(harness.now, &[id], Removal::DeleteFile).unwrap();
    assert_eq!(harness.confirm_removals(), [Path::new("/downloads/a.mp3")]);
    assert!(!harness.serialize_list().contains("a.mp3"));
}

#[test]
fn cancellation_during_saving_deletes_only_a_file_that_the_request_created() {
    for is_new in [true, false] {
        let mut harness = Harness::new();
        let id = harness.start(create_request(1, "a.mp3"));
        harness.receive_file(1, 100);
        harness.downloads.remove_requests(harness.now, &[id], Removal::KeepFile).unwrap();
        assert!(
            harness.confirm_removals().is_empty() && harness.downloads.get_download(id).is_ok()
        );

        let file = SavedFile { path: "/a.mp3".into(), size: 100, directory_count: 0 };
        harness.downloads.handle_published(harness.now, id, Ok((file, is_new)));
        assert_eq!(harness.confirm_removals().len(), usize::from(is_new));
        assert_eq!(harness.downloads.list_downloads(), []);
    }
}

#[test]
fn abort_after_completion_deletes_only_a_file_that_the_request_created() {
    for is_new in [true, false] {
        let mut harness = Harness::new();
        let id = harness.start(create_request(1, "a.mp3"));
        harness.receive_file(1, 100);
        let file = SavedFile { path: "/a.mp3".into(), size: 100, directory_count: 0 };
        harness.downloads.handle_published(harness.now, id, Ok((file, is_new)));
        harness.downloads.remove_requests(harness.now, &[id], Removal::DeleteIfNew).unwrap();
        assert_eq!(harness.confirm_removals().len(), usize::from(is_new));
    }
}

#[test]
fn partial_download_is_discarded_with_its_last_request() {
    let mut harness = Harness::new();
    let mut second = create_request(1, "a.mp3");
    second.output_path = Some("/copy.mp3".into());
    let ids = [harness.start(create_request(1, "a.mp3")), harness.start(second)];
    for (id, expected) in
        ids.into_iter().zip([vec![], vec![Action::DiscardPartial(create_hash(1))]])
    {
        harness.downloads.remove_requests(harness.now, &[id], Removal::KeepFile).unwrap();
        harness.confirm_removals();
        assert_eq!(harness.pending, expected);
    }
    assert!(harness.transfers.is_empty());
}

#[test]
fn file_that_is_gone_is_shown_but_not_stored_and_then_removed() {
    let mut harness = Harness::new();
    let [gone, returned] = [(1, "gone.mp3"), (2, "back.mp3")].map(|(number, name)| {
        let id = harness.download_file(number, name);
        harness.set_presence(id, Presence::Gone);
        id
    });
    assert_eq!(harness.get_state(gone), DownloadState::Missing);
    assert!(!harness.serialize_list().contains(".mp3"));

    harness.set_presence(returned, Presence::Present);
    harness.change_record(Path::new("/downloads/gone.mp3"), None);
    assert!(harness.confirm_removals().is_empty());
    assert!(harness.downloads.get_download(gone).is_err());
    assert_eq!(harness.get_state(returned), DownloadState::Completed);
    assert!(harness.serialize_list().contains("back.mp3"));
}

#[test]
fn altered_file_can_be_deleted_after_a_restart_and_after_it_was_fetched_again() {
    let mut harness = Harness::new();
    let id = harness.download_file(1, "a.mp3");
    harness.set_presence(id, Presence::Altered);
    harness.restart();
    assert_eq!(harness.start(create_request(1, "a.mp3")), id);
    harness.receive_file(1, 100);
    let file = SavedFile { path: "/downloads/a (2).mp3".into(), size: 100, directory_count: 0 };
    harness.downloads.handle_published(harness.now, id, Ok((file, true)));
    let altered = harness.downloads.list_cleared_downloads().remove(0);
    assert_eq!(altered.presence, Some(Presence::Altered));
    harness.downloads.remove_requests(harness.now, &[altered.id], Removal::ForceDelete).unwrap();
    assert_eq!(harness.confirm_removals(), [Path::new("/downloads/a.mp3")]);
    assert_eq!(harness.get_state(id), DownloadState::Completed);
}

#[test]
fn deleting_an_old_request_spares_the_file_that_took_its_path() {
    let mut harness = Harness::new();
    let [old, new] = [1, 2].map(|number| harness.download_file(number, "01.mp3"));
    assert!(harness.downloads.remove_requests(harness.now, &[old], Removal::DeleteFile).is_err());
    assert!(harness.confirm_removals().is_empty());
    assert_eq!(harness.get_state(new), DownloadState::Completed);
}

#[test]
fn cleared_file_keeps_one_id_across_restarts_and_can_be_deleted() {
    let mut harness = Harness::new();
    let id = harness.download_file(1, "a.mp3");
    harness.downloads.remove_requests(harness.now, &[id], Removal::KeepFile).unwrap();
    assert!(harness.confirm_removals().is_empty());
    assert_eq!(harness.downloads.list_downloads(), []);
    assert!(!harness.serialize_list().contains("a.mp3"));

    let cleared = harness.downloads.list_cleared_downloads();
    harness.restart();
    assert_eq!(harness.downloads.list_cleared_downloads(), cleared);
    harness.downloads.remove_requests(harness.now, &[cleared[0].id], Removal::DeleteFile).unwrap();
    assert_eq!(harness.confirm_removals(), [Path::new("/downloads/a.mp3")]);
    assert_eq!(harness.downloads.list_cleared_downloads(), []);
}

#[test]
fn oldest_of_10_001_completed_requests_is_cleared() {
    let mut harness = Harness::new();
    for number in 0..=10_000 {
        harness.download_file(number, &format!("{number}.mp3"));
        harness.pending.clear();
    }
    harness.advance_clock(1);
    assert!(harness.confirm_removals().is_empty());
    let cleared = harness.downloads.list_cleared_downloads();
    assert!(cleared.iter().map(|download| download.hash).eq([create_hash(0)]));
}

#[test]
fn partial_download_stays_until_the_earlier_file_is_deleted() {
    let mut harness = Harness::new();
    let id = harness.download_file(1, "a.mp3");
    harness.set_presence(id, Presence::Altered);
    harness.start(create_request(1, "a.mp3"));
    harness.pending.clear();
    harness.downloads.remove_requests(harness.now, &[id], Removal::DeleteFile).unwrap();
    harness.run_actions();
    assert!(matches!(std::mem::take(&mut harness.pending)[..], [Action::Remove { .. }]));
    assert!(harness.downloads.handle_removed(harness.now, id, false));
    harness.run_actions();
    assert_eq!((harness.get_state(id), &harness.pending), (DownloadState::Running, &vec![]));
    assert!(harness.transfers.contains_key(&create_hash(1)));

    harness.downloads.remove_requests(harness.now, &[id], Removal::ForceDelete).unwrap();
    assert_eq!(harness.confirm_removals(), [Path::new("/downloads/a.mp3")]);
    assert!(matches!(harness.pending[..], [Action::DiscardPartial(_), Action::Remove { .. }]));
    assert!(harness.confirm_removals().is_empty());
    assert_eq!(harness.downloads.list_downloads(), []);
}
