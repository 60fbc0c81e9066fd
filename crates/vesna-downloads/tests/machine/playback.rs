use vesna_downloads::{DownloadState, Playback, Presence, Removal};

use crate::collections::{complete_episodes, create_listing, open_collection};
use crate::harness::{Harness, create_hash, create_request};

fn set_position(harness: &mut Harness, number: usize, position_s: u32) -> bool {
    let playback = Playback { position_s, ..Playback::default() };
    harness.downloads.set_playback(create_hash(number), playback)
}

fn list_positions(harness: &Harness) -> Vec<u32> {
    let downloads = harness.downloads.list_begun_downloads(usize::MAX);
    downloads.iter().map(|download| download.playback.unwrap().position_s).collect()
}

fn remove_download(harness: &mut Harness, id: u64, removal: Removal) {
    harness.downloads.remove_requests(harness.now, &[id], removal).unwrap();
    harness.confirm_removals();
}

#[test]
fn position_outlasts_a_completion_a_restart_and_a_cleared_list() {
    let mut harness = Harness::new();
    let id = harness.start(create_request(1, "a.mp3"));
    assert!(set_position(&mut harness, 1, 10));
    harness.receive_file(1, 100);
    harness.save_file();
    harness.download_file(2, "b.mp3");
    assert!(set_position(&mut harness, 2, 20));
    remove_download(&mut harness, id, Removal::KeepFile);
    harness.restart();
    assert_eq!(list_positions(&harness), [20, 10]);
    set_position(&mut harness, 1, 11);
    assert_eq!(list_positions(&harness), [11, 20]);
}

#[test]
fn position_is_erased_with_a_download_that_is_deleted_cancelled_or_gone() {
    let mut harness = Harness::new();
    let (deleted_id, gone_id) =
        (harness.download_file(1, "a.mp3"), harness.download_file(2, "b.mp3"));
    let cancelled_id = harness.start(create_request(3, "c.mp3"));
    assert!((1..=3).all(|number| set_position(&mut harness, number, 10)));
    harness.commit_changes();
    assert_eq!(harness.database.playbacks.len(), 3);

    remove_download(&mut harness, deleted_id, Removal::DeleteFile);
    remove_download(&mut harness, cancelled_id, Removal::KeepFile);
    harness.set_presence(gone_id, Presence::Gone);
    assert!((1..=4).all(|number| !set_position(&mut harness, number, 10)));
    harness.commit_changes();
    assert!(harness.database.playbacks.is_empty());
}

#[test]
fn collection_without_any_file_keeps_its_positions_until_it_is_removed() {
    for presence in [Some(Presence::Gone), None] {
        let mut harness = Harness::new();
        let id = open_collection(&mut harness, 100, create_listing(0..2, None));
        complete_episodes(&mut harness, 0..2);
        assert!(set_position(&mut harness, 0, 10) && set_position(&mut harness, 1, 20));
        let paths = Vec::from_iter(harness.records.keys().cloned());
        paths.iter().for_each(|path| harness.change_record(path, presence));
        harness.restart();
        harness.commit_changes();
        assert_eq!(harness.database.playbacks.len(), 2, "{presence:?}");

        remove_download(&mut harness, id, Removal::KeepFile);
        harness.commit_changes();
        assert!(harness.database.playbacks.is_empty(), "{presence:?}");
    }
}

#[test]
#[should_panic(expected = "known issue: the position")]
fn known_issue_cleared_collection_loses_its_positions_when_it_is_moved() {
    let mut harness = Harness::new();
    let id = open_collection(&mut harness, 100, create_listing(0..2, None));
    complete_episodes(&mut harness, 0..2);
    assert!(set_position(&mut harness, 0, 10));
    remove_download(&mut harness, id, Removal::KeepFile);
    harness.commit_changes();
    assert_eq!(harness.database.playbacks.len(), 1);
    let paths = Vec::from_iter(harness.records.keys().cloned());
    paths.iter().for_each(|path| harness.change_record(path, Some(Presence::Gone)));
    harness.commit_changes();
    assert_eq!(harness.database.playbacks.len(), 1, "known issue: the position is erased");
}

#[test]
fn position_is_erased_with_the_last_file_that_the_user_deletes_from_a_collection() {
    for file_count in [1, 2] {
        let mut harness = Harness::new();
        open_collection(&mut harness, 100, create_listing(0..file_count, Some("key")));
        complete_episodes(&mut harness, 0..1);
        assert!(set_position(&mut harness, 0, 10));
        let member_id = harness.downloads.find_playable_download(create_hash(0)).unwrap().id;
        remove_download(&mut harness, member_id, Removal::DeleteFile);
        harness.commit_changes();
        assert!(harness.database.playbacks.is_empty(), "{file_count} files");
    }
}

#[test]
fn position_is_erased_with_a_deleted_download_that_a_missing_collection_lists() {
    let mut harness = Harness::new();
    open_collection(&mut harness, 100, create_listing(0..2, None));
    complete_episodes(&mut harness, 0..2);
    assert!(set_position(&mut harness, 1, 20));
    let paths = Vec::from_iter(harness.records.keys().cloned());
    paths.iter().for_each(|path| harness.change_record(path, Some(Presence::Gone)));
    let id = harness.download_file(0, "single.mp3");
    assert!(set_position(&mut harness, 0, 10));
    remove_download(&mut harness, id, Removal::DeleteFile);
    harness.commit_changes();
    assert_eq!(Vec::from_iter(harness.database.playbacks.keys()), [&create_hash(1)]);
}

#[test]
fn start_erases_a_position_whose_record_a_crash_has_outlasted() {
    let mut harness = Harness::new();
    harness.download_file(1, "a.mp3");
    set_position(&mut harness, 1, 10);
    harness.commit_changes();
    harness.records.clear();
    harness.restart();
    harness.commit_changes();
    assert!(harness.database.playbacks.is_empty());
}

#[test]
fn played_member_is_resumed_and_starts_before_earlier_ones() {
    let mut harness = Harness::new();
    let id = open_collection(&mut harness, 100, create_listing(0..20, None));
    harness.downloads.pause_requests(harness.now, &[id]).unwrap();
    let hash = create_hash(15);
    let member_id = harness.downloads.resume_for_playback(harness.now, hash).unwrap().unwrap();
    assert_eq!(harness.get_state(member_id), DownloadState::Running);

    let mut harness = Harness::new();
    open_collection(&mut harness, 100, create_listing(0..20, None));
    assert!(!harness.transfers.contains_key(&hash));
    harness.downloads.prioritize_member(harness.now, hash);
    harness.run_actions();
    assert!(harness.transfers.contains_key(&hash));
}
