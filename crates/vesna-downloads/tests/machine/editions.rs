//! Which edition follows which. The model test covers what a following edition fetches.

use std::path::PathBuf;

use vesna_downloads::{DownloadState, Listing, NewEdition, Presence, Removal};

use crate::collections::{
    DIRECTORY, EPISODE_SIZE, assert_transfers, complete_episodes, create_edition, create_listing,
    open_collection, reserve_vacant_directory,
};
use crate::harness::{Harness, create_hash, create_request};

fn create_signed(numbers: std::ops::Range<usize>, serial: u64) -> Listing {
    Listing { serial, ..create_listing(numbers, Some("key")) }
}

fn get_directory(harness: &Harness, id: u64) -> PathBuf {
    harness.get(id).path.unwrap()
}

#[test]
fn directory_is_kept_from_another_publisher_and_from_an_unrelated_collection() {
    for (first_key, second) in [
        (Some("key"), create_listing(0..2, Some("other key"))),
        (Some("key"), create_listing(0..2, None)),
        (None, create_listing(0..2, Some("key"))),
        (None, create_listing(5..7, None)),
    ] {
        let mut harness = Harness::new();
        let first_id = open_collection(&mut harness, 1000, create_listing(0..1, first_key));
        complete_episodes(&mut harness, 0..1);
        harness.downloads.remove_requests(harness.now, &[first_id], Removal::KeepFile).unwrap();
        harness.confirm_removals();
        harness.restart();
        let id = open_collection(&mut harness, 1001, second);
        assert_eq!(get_directory(&harness, id), PathBuf::from(format!("{DIRECTORY} (2)")));
    }
}

#[test]
fn older_edition_gets_its_own_directory_and_is_not_verified() {
    let mut harness = Harness::new();
    let newer_id = open_collection(&mut harness, 1001, create_signed(0..1, 2));
    let older_id = open_collection(&mut harness, 1000, create_signed(1..2, 1));
    assert_ne!(get_directory(&harness, older_id), get_directory(&harness, newer_id));
    assert!(harness.downloads.is_in_newest_edition(newer_id));
    assert!(!harness.downloads.is_in_newest_edition(older_id));
}

#[test]
fn edition_under_a_retired_key_gets_its_own_directory() {
    let mut harness = Harness::new();
    let first_id = open_collection(&mut harness, 1000, create_signed(0..1, 1));
    let id = harness.start(create_request(1001, "series"));
    harness.receive_file(1001, 1000);
    let edition = create_edition(create_signed(1..2, 2), reserve_vacant_directory(&mut harness));
    harness.downloads.handle_collection(
        harness.now,
        id,
        NewEdition { is_key_retired: true, ..edition },
    );
    assert_ne!(get_directory(&harness, id), get_directory(&harness, first_id));
}

#[test]
fn unsigned_update_fetches_the_same_whatever_was_deleted() {
    for (deleted_indexes, is_unlinked) in [(vec![], false), (vec![0], false), (vec![0], true)] {
        let mut harness = Harness::new();
        let id = open_collection(&mut harness, 1000, create_listing(0..2, None));
        complete_episodes(&mut harness, 0..2);
        let ids = Vec::from_iter(deleted_indexes.iter().map(|index| id + 1 + index));
        harness.downloads.remove_requests(harness.now, &ids, Removal::DeleteFile).unwrap();
        harness.confirm_removals();
        if is_unlinked {
            harness.set_presence(id + 2, Presence::Gone);
        }

        let mut update = create_listing(0..3, None);
        update.files[0].hash = create_hash(9);
        let id = open_collection(&mut harness, 1001, update);
        assert_eq!(get_directory(&harness, id), PathBuf::from(DIRECTORY));
        assert_transfers(&harness, [2, 9]);
    }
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
fn new_file_under_the_former_name_of_a_declined_one_is_fetched() {
    let mut harness = Harness::new();
    let id = open_collection(&mut harness, 1000, create_signed(0..1, 1));
    harness.downloads.remove_requests(harness.now, &[id + 1], Removal::DeleteFile).unwrap();
    harness.confirm_removals();
    let mut next = create_signed(0..2, 2);
    next.files[0].path = "1.mp3".into();
    next.files[1].path = "0.mp3".into();
    open_collection(&mut harness, 1001, next);
    assert_transfers(&harness, [1]);
}

#[test]
fn each_listed_copy_of_one_file_needs_its_own_record() {
    let mut listing = create_signed(0..2, 1);
    listing.files[1].hash = create_hash(0);
    let mut harness = Harness::new();
    let id = open_collection(&mut harness, 1000, listing);
    harness.receive_file(0, EPISODE_SIZE);
    harness.save_file();
    harness.restart();
    assert_eq!(harness.get_state(id + 1), DownloadState::Completed);
    let [target] = &harness.downloads.list_targets(create_hash(0))[..] else {
        panic!("expected one target")
    };
    assert_eq!((target.id, &target.sibling_path), (id + 2, &harness.get(id + 1).path));
}

#[test]
fn edited_episode_stays_in_place_and_is_listed_beside_its_original() {
    let mut harness = Harness::new();
    let id = open_collection(&mut harness, 1000, create_signed(0..1, 1));
    complete_episodes(&mut harness, 0..1);
    harness.set_presence(id + 1, Presence::Altered);
    let id = open_collection(&mut harness, 1001, create_signed(0..1, 2));
    harness.receive_file(0, EPISODE_SIZE);
    let (target, size, _) = harness.take_publication();
    let path = format!("{DIRECTORY}/0 (2).mp3").into();
    let file = vesna_downloads::SavedFile { path, size, directory_count: 1 };
    harness.downloads.handle_published(harness.now, target.id, Ok((file, true)));
    harness.advance_clock(0);

    let summary = harness.get(id).collection.unwrap();
    assert_eq!((summary.retracted_file_count, summary.renamed_file_count), (1, 1));
    let edited = harness.downloads.list_downloads().pop().unwrap();
    assert_eq!(edited.path, Some(format!("{DIRECTORY}/0.mp3").into()));
    assert_eq!(harness.get_state(id), DownloadState::Completed);
}

#[test]
fn episode_is_a_member_only_while_its_record_is_in_the_directory() {
    let mut harness = Harness::new();
    let id = open_collection(&mut harness, 1000, create_signed(0..1, 1));
    complete_episodes(&mut harness, 0..1);
    let mut record = harness.records.values().next().unwrap().clone();
    for (path, expected_state, cleared_count) in [
        ("/downloads/Series/heard.mp3", DownloadState::Completed, 0),
        ("/downloads/Podcasts/Series/0.mp3", DownloadState::Missing, 1),
        ("/downloads/Series/0.mp3", DownloadState::Completed, 0),
    ] {
        let old_path = std::mem::replace(&mut record.file.path, path.into());
        harness
            .downloads
            .handle_record_changes(harness.now, vec![(old_path, Some(record.clone()))]);
        assert_eq!(harness.get_state(id), expected_state, "{path}");
        assert_eq!(harness.downloads.list_cleared_downloads().len(), cleared_count, "{path}");
    }
}

fn delete_member(harness: &mut Harness, number: usize) {
    let id = harness.downloads.list_by_hash(create_hash(number))[0].id;
    harness.downloads.remove_requests(harness.now, &[id], Removal::DeleteFile).unwrap();
    harness.confirm_removals();
}

#[test]
fn names_go_with_the_last_file_and_its_choices_stay() {
    let mut harness = Harness::new();
    let id = open_collection(&mut harness, 1000, create_signed(0..2, 1));
    complete_episodes(&mut harness, 0..2);
    (0..2).for_each(|number| delete_member(&mut harness, number));
    assert!(!harness.serialize_list().contains(".mp3"));
    harness.restart();
    harness.downloads.resume_requests(harness.now, &[id]).unwrap();
    harness.run_actions();
    assert_transfers(&harness, []);
    assert!(harness.get(id).collection.unwrap().is_emptied);

    let mut listing = create_signed(0..3, 2);
    listing.files[0].path = "renamed.mp3".into();
    listing.files[1].hash = create_hash(100);
    let id = open_collection(&mut harness, 1001, listing);
    assert_eq!(get_directory(&harness, id), PathBuf::from(DIRECTORY));
    assert_transfers(&harness, [2]);
}

#[test]
fn resuming_a_missing_collection_fetches_no_deleted_file() {
    let mut harness = Harness::new();
    let id = open_collection(&mut harness, 1000, create_signed(0..2, 1));
    complete_episodes(&mut harness, 0..2);
    delete_member(&mut harness, 0);
    let member_id = harness.downloads.list_by_hash(create_hash(1))[0].id;
    harness.set_presence(member_id, Presence::Gone);
    assert_eq!(harness.get_state(id), DownloadState::Missing);
    harness.downloads.resume_requests(harness.now, &[id]).unwrap();
    harness.run_actions();
    assert_transfers(&harness, [1]);
}
