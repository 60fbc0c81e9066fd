use std::path::{Path, PathBuf};

use vesna_downloads::{
    Action, CollectionListing, DownloadFailure, DownloadState, Downloads, FileMove, NewRequest,
    Presence, Recovery, Removal, Selection,
};

use crate::collections::{
    DIRECTORY, EPISODE_SIZE, assert_transfers, complete_episodes, create_listing,
    deliver_collection, get_progress, open_collection, start_selection,
};
use crate::harness::{Harness, create_hash};

fn create_edition(serial: u64, file_count: usize) -> CollectionListing {
    CollectionListing { serial, ..create_listing(0..file_count, Some("key")) }
}

/// Returns a node that has completed the 3 files of edition 1, and the ID of that edition.
fn fetch_first_edition() -> (Harness, u64) {
    let mut harness = Harness::new();
    let id = open_collection(&mut harness, 1001, create_edition(1, 3));
    complete_episodes(&mut harness, 0..3);
    (harness, id)
}

/// Returns edition 2, in which the file `1.mp3` has the content 50.
fn create_correction() -> CollectionListing {
    let mut listing = create_edition(2, 3);
    listing.members[1].hash = create_hash(50);
    listing
}

/// Answers the pending [`Action::MoveFiles`] with `result`, and returns the destinations.
fn answer_moves(harness: &mut Harness, result: Result<(), DownloadFailure>) -> Vec<PathBuf> {
    harness.run_actions();
    let action =
        harness.pending.extract_if(.., |action| matches!(action, Action::MoveFiles(_))).next();
    let Some(Action::MoveFiles(mut moves)) = action else { panic!("expected moves") };
    for FileMove { file, retracted_target, target, .. } in
        moves.iter_mut().filter(|_| result.is_ok())
    {
        let target = target.as_ref().unwrap_or(retracted_target);
        file.path = target.output_path.clone().unwrap().join(&target.directory).join(&target.name);
    }
    let paths = moves.iter().map(|file_move| file_move.file.path.clone()).collect();
    let results = moves.into_iter().map(|file_move| (file_move, result.clone())).collect();
    harness.downloads.handle_moved(harness.now, results);
    harness.run_actions();
    paths
}

#[test]
fn directory_is_kept_from_another_publisher_and_from_an_unrelated_collection() {
    for (old_key, numbers, new_key, expected) in [
        (Some("a"), 5..9, Some("a"), true),
        (Some("a"), 0..9, Some("b"), false),
        (Some("a"), 0..9, None, false),
        (None, 0..9, Some("a"), false),
        (None, 2..9, None, true),
        (None, 5..9, None, false),
    ] {
        let mut harness = Harness::new();
        open_collection(&mut harness, 1000, create_listing(0..3, old_key));
        let id = open_collection(&mut harness, 1001, create_listing(numbers, new_key));
        let has_same_directory = harness.get(id).path == Some(DIRECTORY.into());
        assert_eq!(has_same_directory, expected, "{old_key:?}, {new_key:?}");
    }
}

#[test]
fn next_edition_fetches_what_was_added_and_no_deleted_episode() {
    for is_list_cleared in [false, true] {
        let (mut harness, old_id) = fetch_first_edition();
        harness.downloads.remove_requests(harness.now, &[old_id + 2], Removal::DeleteFile).unwrap();
        harness.confirm_removals();
        if is_list_cleared {
            harness.downloads.remove_requests(harness.now, &[old_id], Removal::KeepFile).unwrap();
            harness.confirm_removals();
            assert_eq!(harness.downloads.list_downloads(), []);
        }
        harness.restart();
        assert!(!harness.serialize_list().contains("1.mp3"));

        let mut listing = create_edition(2, 5);
        listing.members[1].hash = create_hash(50);
        let id = open_collection(&mut harness, 1002, listing.clone());
        assert_transfers(&harness, 3..5);
        complete_episodes(&mut harness, 3..5);
        assert_eq!(get_progress(&harness, id), (DownloadState::Completed, 4, 5));
        assert_eq!(harness.downloads.list_downloads().len(), 5);
        assert_eq!(harness.reserved_directories, [DIRECTORY.into()].into());

        start_selection(&mut harness, 1002, Selection::Added);
        assert_transfers(&harness, []);
        start_selection(&mut harness, 1002, Selection::All);
        deliver_collection(&mut harness, 1002, listing);
        assert_eq!(harness.get(id).collection.unwrap().requested_file_count, 5);
    }
}

#[test]
fn episode_that_is_deleted_from_a_list_without_fingerprints_does_not_return() {
    let (mut harness, old_id) = fetch_first_edition();
    let stored = harness.serialize_list().replace("fingerprints", "unknown_field");
    harness.downloads = Downloads::new(harness.now, serde_json::from_str(&stored).unwrap());
    harness.downloads.remove_requests(harness.now, &[old_id + 1], Removal::DeleteFile).unwrap();
    harness.confirm_removals();
    open_collection(&mut harness, 1002, create_edition(2, 4));
    assert_transfers(&harness, [3]);
}

#[test]
fn correction_starts_when_the_retracted_file_has_moved_also_after_a_crash() {
    let (mut harness, old_id) = fetch_first_edition();
    let id = open_collection(&mut harness, 1002, create_correction());
    harness.restart();
    assert_transfers(&harness, []);
    let retracted_path = Path::new("/downloads/Series (retracted)/1.mp3");
    assert_eq!(answer_moves(&mut harness, Ok(())), [retracted_path]);

    harness.receive_file(50, EPISODE_SIZE);
    assert_eq!(harness.save_file(), Path::new(DIRECTORY).join("1.mp3"));
    assert_eq!(get_progress(&harness, id), (DownloadState::Completed, 3, 3));
    let retracted = harness.get(old_id + 2);
    assert!(retracted.is_retracted && retracted.path.as_deref() == Some(retracted_path));
    let keys = [id, retracted.id].map(|id| harness.downloads.find_publisher_key(id));
    assert_eq!(keys, [Some("key"), None]);
}

#[test]
fn move_starts_when_the_verification_of_its_file_has_ended() {
    let (mut harness, old_id) = fetch_first_edition();
    harness.downloads.start_requests(harness.now, vec![create_hash(1001).into()]).unwrap();
    // The storage does not answer yet.
    while harness.downloads.poll_action().is_some() {}
    open_collection(&mut harness, 1002, create_correction());
    assert!(!harness.pending.iter().any(|action| matches!(action, Action::MoveFiles(_))));

    let recovery =
        Recovery::Complete { name: "1.mp3".into(), directory: String::new(), size: EPISODE_SIZE };
    harness.downloads.handle_recovered(harness.now, harness.get(old_id + 2).hash, recovery);
    harness.advance_clock(1);
    assert_eq!(answer_moves(&mut harness, Ok(())).len(), 1);
}

#[test]
fn move_that_fails_stops_the_edition_until_it_is_resumed() {
    let (mut harness, _) = fetch_first_edition();
    let id = open_collection(&mut harness, 1002, create_correction());
    answer_moves(&mut harness, Err(DownloadFailure::UnstableDisk));
    assert_eq!(harness.get_state(id), DownloadState::Failed);
    assert_transfers(&harness, []);

    harness.downloads.resume_requests(harness.now, &[id]).unwrap();
    answer_moves(&mut harness, Ok(()));
    assert_transfers(&harness, [50]);
}

#[test]
fn file_returns_if_a_third_edition_lists_it_while_it_is_being_moved() {
    let (mut harness, old_id) = fetch_first_edition();
    open_collection(&mut harness, 1002, create_correction());
    open_collection(&mut harness, 1003, create_edition(3, 3));
    harness.confirm_removals();
    answer_moves(&mut harness, Ok(()));
    assert_eq!(answer_moves(&mut harness, Ok(())), [Path::new(DIRECTORY).join("1.mp3")]);
    assert!(!harness.get(old_id + 2).is_retracted);
}

#[test]
fn deletion_during_a_move_deletes_the_file_at_its_new_path() {
    let (mut harness, old_id) = fetch_first_edition();
    open_collection(&mut harness, 1002, create_correction());
    harness.downloads.remove_requests(harness.now, &[old_id + 2], Removal::DeleteFile).unwrap();
    assert!(harness.confirm_removals().is_empty());
    let paths = answer_moves(&mut harness, Ok(()));
    assert_eq!(harness.confirm_removals(), paths);
}

#[test]
fn older_edition_takes_no_name_back_and_is_not_verified() {
    let (mut harness, id) = fetch_first_edition();
    let old_id = open_collection(&mut harness, 1000, create_edition(0, 2));
    assert_eq!(get_progress(&harness, id), (DownloadState::Completed, 3, 3));
    let old = harness.get(old_id);
    assert!(old.collection.unwrap().is_superseded && old.path != harness.get(id).path);
    assert_eq!(harness.downloads.find_publisher_key(old_id), None);
}

#[test]
fn unsigned_update_moves_no_file_and_fetches_the_same_whatever_was_deleted() {
    let mut harness = Harness::new();
    let id = open_collection(&mut harness, 1000, create_listing(0..3, None));
    complete_episodes(&mut harness, 0..3);
    harness.downloads.remove_requests(harness.now, &[id + 2], Removal::DeleteFile).unwrap();
    harness.confirm_removals();
    let mut listing = create_listing(0..3, None);
    (listing.members[1].hash, listing.members[2].hash) = (create_hash(51), create_hash(52));
    open_collection(&mut harness, 1001, listing);
    assert_transfers(&harness, [51, 52]);
    assert!(!harness.pending.iter().any(|action| matches!(action, Action::MoveFiles(_))));
}

#[test]
fn altered_episode_gives_up_the_signed_name_when_it_is_fetched_again() {
    let (mut harness, id) = fetch_first_edition();
    harness.set_presence(id + 2, Presence::Altered);
    assert_eq!(get_progress(&harness, id), (DownloadState::Missing, 2, 3));
    harness.downloads.resume_requests(harness.now, &[id]).unwrap();
    assert_eq!(
        answer_moves(&mut harness, Ok(())),
        [Path::new("/downloads/Series (retracted)/1.mp3")]
    );
    complete_episodes(&mut harness, 1..2);

    let id = open_collection(&mut harness, 1002, create_edition(2, 3));
    assert_eq!(get_progress(&harness, id), (DownloadState::Completed, 3, 3));
    assert_eq!(harness.downloads.list_downloads().len(), 5);
}

#[test]
fn unsigned_update_cannot_test_whether_its_only_common_file_was_kept() {
    for is_deleted in [false, true] {
        let mut harness = Harness::new();
        let id = open_collection(&mut harness, 1000, create_listing(0..3, None));
        complete_episodes(&mut harness, 0..3);
        if is_deleted {
            harness.downloads.remove_requests(harness.now, &[id + 3], Removal::DeleteFile).unwrap();
            harness.confirm_removals();
        }
        open_collection(&mut harness, 1001, create_listing(2..4, None));
        assert_transfers(&harness, [3]);
    }
}

#[test]
fn collection_goes_although_the_library_has_seen_its_files_being_deleted() {
    let (mut harness, id) = fetch_first_edition();
    harness.downloads.remove_requests(harness.now, &[id], Removal::DeleteFile).unwrap();
    let (file, _) = harness.downloads.list_saved_files().remove(0);
    let change = vesna_downloads::FileChange {
        old_path: file.path.clone(),
        file,
        presence: Presence::Gone,
        has_directory: true,
        matches_hash: Box::new(|_| true),
        matches_latest_hash: Box::new(|_| true),
    };
    harness.downloads.handle_file_changes(harness.now, &[change]);
    harness.confirm_removals();
    assert!(harness.downloads.list_downloads().is_empty());
}

#[test]
fn edition_completes_only_when_its_moves_are_stored() {
    let (mut harness, _) = fetch_first_edition();
    let id = open_collection(&mut harness, 1002, create_edition(2, 1));
    let Some(Action::MoveFiles(moves)) =
        harness.pending.extract_if(.., |action| matches!(action, Action::MoveFiles(_))).next()
    else {
        panic!("expected moves")
    };
    let results = moves.into_iter().map(|file_move| (file_move, Ok(()))).collect();
    harness.downloads.handle_moved(harness.now, results);
    assert_eq!(harness.downloads.get_download(id).unwrap().state, DownloadState::Running);
    harness.run_actions();
    assert_eq!(harness.get(id).state, DownloadState::Completed);
}

#[test]
fn outdated_move_takes_no_path_from_its_latest_download() {
    for (latest_index, expected_count) in [(1, 3), (0, 2)] {
        let (mut harness, _) = fetch_first_edition();
        let files = harness.downloads.list_saved_files();
        let (hash, latest_hash) = (files[0].1, files[latest_index].1);
        let change = vesna_downloads::FileChange {
            old_path: Path::new(DIRECTORY).join("former.mp3"),
            file: files[1].0.clone(),
            presence: Presence::Present,
            has_directory: true,
            matches_hash: Box::new(move |other| other == hash),
            matches_latest_hash: Box::new(move |other| other == latest_hash),
        };
        harness.downloads.handle_file_changes(harness.now, &[change]);
        assert_eq!(harness.downloads.list_saved_files().len(), expected_count);
    }
}

/// Returns a node that has completed file 0 of 4, cancelled file 1 alone, and then cancelled edition
/// 1 and removed it from the list.
fn remove_cancelled_edition() -> Harness {
    let mut harness = Harness::new();
    let id = open_collection(&mut harness, 1001, create_edition(1, 4));
    complete_episodes(&mut harness, 0..1);
    let member_id = harness.downloads.list_by_hash(create_hash(1))[0].id;
    for removed_id in [member_id, id, id] {
        harness.downloads.remove_requests(harness.now, &[removed_id], Removal::KeepFile).unwrap();
        harness.confirm_removals();
    }
    harness.restart();
    assert_eq!(harness.downloads.list_downloads(), []);
    assert!(!harness.serialize_list().contains("2.mp3"));
    harness
}

#[test]
fn repeated_request_fetches_the_cancelled_files_of_a_removed_collection() {
    for selection in [None, Some(Selection::Added)] {
        let mut harness = remove_cancelled_edition();
        harness.start(NewRequest { selection, ..create_hash(1001).into() });
        assert!(harness.transfers.contains_key(&create_hash(1001)), "expected a reload");
        deliver_collection(&mut harness, 1001, create_edition(1, 4));
        // The harness verifies a completed file by fetching it.
        harness.transfers.remove(&create_hash(0));
        assert_transfers(&harness, 2..4);
    }
}

#[test]
fn next_edition_fetches_the_cancelled_files_of_a_removed_collection() {
    let mut harness = remove_cancelled_edition();
    open_collection(&mut harness, 1002, create_edition(2, 5));
    assert_transfers(&harness, 2..5);
}

#[test]
fn cancelled_file_outlasts_another_selection_and_deleted_one_stays_declined() {
    let mut harness = remove_cancelled_edition();
    start_selection(&mut harness, 1001, Selection::Paths(["2.mp3".to_owned()].into()));
    deliver_collection(&mut harness, 1001, create_edition(1, 4));
    assert_transfers(&harness, [2]);
    complete_episodes(&mut harness, 2..3);
    let member_id = harness.downloads.list_by_hash(create_hash(2))[0].id;
    harness.downloads.remove_requests(harness.now, &[member_id], Removal::DeleteFile).unwrap();
    harness.confirm_removals();

    open_collection(&mut harness, 1002, create_edition(2, 4));
    assert_transfers(&harness, [3]);
}
