//! Files that the node fetches without a command.

use std::collections::HashSet;
use std::ops::Range;
use std::path::{Path, PathBuf};

use vesna_downloads::{
    CollectionOrigin, Listing, NewEdition, NewPrefetch, NewRequest, Playback, Presence, Removal,
    Selection, SeriesId,
};

use crate::collections::{
    DIRECTORY, EPISODE_SIZE, assert_transfers, complete_episodes, create_edition, create_listing,
    deliver_collection, open_collection, reserve_vacant_directory, select_path, start_selection,
};
use crate::harness::{Harness, create_hash, create_request};

fn create_signed_listing(numbers: Range<usize>) -> Listing {
    create_listing(numbers, Some("key"))
}

/// Starts to prefetch the files `numbers` of the edition whose own hash is that of `edition_number`.
fn start_prefetch(harness: &mut Harness, edition_number: usize, numbers: Range<usize>) -> u64 {
    let (hash, file_hashes) = (create_hash(edition_number), numbers.map(create_hash).collect());
    let new = NewPrefetch { hash, name: "series".into(), mount_point: None, file_hashes };
    let id = harness.downloads.start_prefetch(harness.now, new).unwrap();
    harness.run_actions();
    id
}

fn deliver_edition(harness: &mut Harness, number: usize, listing: Listing, is_key_retired: bool) {
    harness.receive_file(number, 1000);
    let id = harness.take_publication().0.id;
    let edition = create_edition(listing, reserve_vacant_directory(harness));
    let edition =
        NewEdition { origin: CollectionOrigin::KnownPublisher, is_key_retired, ..edition };
    harness.downloads.handle_collection(harness.now, id, edition);
    harness.run_actions();
}

/// Returns a machine that has prefetched the files 2 and 3 of an edition of four.
fn prefetch_two_episodes() -> Harness {
    let mut harness = Harness::new();
    start_prefetch(&mut harness, 1000, 2..4);
    deliver_edition(&mut harness, 1000, create_signed_listing(0..4), false);
    assert_transfers(&harness, 2..4);
    complete_episodes(&mut harness, 2..4);
    harness.restart();
    harness
}

/// Returns the number and the ID of each prefetched file.
fn list_prefetched(harness: &Harness) -> Vec<(u8, u64)> {
    let downloads = harness.downloads.list_prefetched(SeriesId::new(Some("key"), "Series"));
    downloads.iter().map(|download| (download.hash.0[7], download.id)).collect()
}

#[track_caller]
fn assert_prefetched<const N: usize>(harness: &Harness, expected: [u8; N]) {
    assert_eq!(Vec::from_iter(list_prefetched(harness).into_iter().map(|own| own.0)), expected);
}

fn discard_files(harness: &mut Harness, files: &[(u8, u64)]) -> Vec<PathBuf> {
    files.iter().for_each(|&(_, id)| harness.downloads.discard_prefetched(harness.now, id));
    harness.confirm_removals()
}

#[test]
fn prefetched_file_has_the_lowest_weight_and_no_offer_until_a_command_names_it() {
    let mut harness = Harness::new();
    start_prefetch(&mut harness, 1000, 0..3);
    deliver_edition(&mut harness, 1000, create_signed_listing(0..3), false);
    start_selection(&mut harness, 1000, select_path("1.mp3"));
    harness.start(create_request(2, "other.mp3"));
    let flags = [0, 1, 2].map(|number| harness.downloads.is_only_prefetched(create_hash(number)));
    assert_eq!(flags, [true, false, false]);
    for number in 0..2 {
        harness.receive_file(number, EPISODE_SIZE);
        assert_eq!(harness.take_publication().0.is_prefetched, number == 0);
    }
}

#[test]
fn command_fetches_what_a_prefetch_has_skipped_or_discarded_and_keeps_the_rest() {
    let mut harness = prefetch_two_episodes();
    let files = list_prefetched(&harness);
    assert_eq!(discard_files(&mut harness, &files[..1]), [Path::new(DIRECTORY).join("2.mp3")]);
    start_selection(&mut harness, 1000, Selection::Added);
    assert_transfers(&harness, 0..3);
    assert!(discard_files(&mut harness, &files).is_empty());
}

#[test]
fn requested_played_edited_and_renamed_files_are_not_discarded() {
    let changes: [fn(&mut Harness, u64); 6] = [
        |harness, _| {
            for position_s in [60, 0] {
                let playback = Playback { position_s, ..Playback::default() };
                assert!(harness.downloads.set_playback(create_hash(2), playback));
            }
        },
        |harness, _| _ = start_selection(harness, 1000, select_path("2.mp3")),
        |harness, _| _ = harness.start(create_request(2, "copy.mp3")),
        |harness, id| harness.downloads.resume_requests(harness.now, &[id]).unwrap(),
        |harness, id| harness.set_presence(id, Presence::Altered),
        |harness, id| {
            let old_path = harness.get(id).path.unwrap();
            let mut record = harness.records[&old_path].clone();
            record.file.path.set_file_name("favourite.mp3");
            harness.downloads.handle_record_changes(harness.now, vec![(old_path, Some(record))]);
        },
    ];
    for change in changes {
        let mut harness = prefetch_two_episodes();
        let files = list_prefetched(&harness);
        change(&mut harness, files[0].1);
        harness.downloads.claim_changed_files();
        assert_eq!(discard_files(&mut harness, &files), [Path::new(DIRECTORY).join("3.mp3")]);
    }
}

#[test]
fn prefetch_takes_a_file_that_was_left_out_but_none_that_was_saved_or_deleted() {
    let mut harness = Harness::new();
    let selection = Some(Selection::Paths(["0.mp3", "1.mp3", "2.mp3"].map(Into::into).into()));
    harness.start(NewRequest { selection, ..create_request(1000, "series") });
    deliver_collection(&mut harness, 1000, create_signed_listing(0..4));
    complete_episodes(&mut harness, 0..3);
    let id = harness.downloads.list_by_hash(create_hash(0))[0].id;
    harness.downloads.remove_requests(harness.now, &[id], Removal::DeleteFile).unwrap();
    harness.confirm_removals();
    harness.change_record(&Path::new(DIRECTORY).join("1.mp3"), None);
    start_prefetch(&mut harness, 1001, 0..5);
    deliver_edition(&mut harness, 1001, create_signed_listing(0..5), false);
    assert_transfers(&harness, 3..5);
    assert_prefetched(&harness, [3, 4]);
}

#[test]
fn edition_of_a_prefetch_adds_no_correction_or_copy_until_a_command_does() {
    let mut harness = Harness::new();
    open_collection(&mut harness, 1000, create_signed_listing(0..2));
    complete_episodes(&mut harness, 0..2);
    let mut listing = create_signed_listing(0..4);
    (listing.files[0].hash, listing.files[2].hash) = (create_hash(10), create_hash(1));
    start_prefetch(&mut harness, 1001, 3..4);
    deliver_edition(&mut harness, 1001, listing, false);
    harness.restart();
    assert_transfers(&harness, [3]);
    start_selection(&mut harness, 1001, Selection::Added);
    assert_transfers(&harness, [1, 3, 10]);
}

#[test]
fn retracted_file_stays_prefetched() {
    let mut harness = prefetch_two_episodes();
    start_prefetch(&mut harness, 1001, 4..5);
    deliver_edition(&mut harness, 1001, create_signed_listing(3..5), false);
    assert_prefetched(&harness, [2, 3, 4]);
    let files = list_prefetched(&harness);
    assert_eq!(discard_files(&mut harness, &files[..1]).len(), 1);
}

#[test]
fn ended_prefetch_cancels_its_transfers_and_leaves_its_files_to_the_user() {
    let mut harness = prefetch_two_episodes();
    start_prefetch(&mut harness, 1000, 1..2);
    assert_transfers(&harness, [1]);
    harness.downloads.retain_prefetches(harness.now, &HashSet::new());
    assert!(harness.confirm_removals().is_empty());
    assert_transfers(&harness, []);
    harness.restart();
    assert_prefetched(&harness, []);
}

#[test]
fn neither_a_retired_key_nor_a_restart_opens_the_edition_of_a_prefetch() {
    let ends: [fn(&mut Harness); 2] = [Harness::restart, |harness| {
        deliver_edition(harness, 1000, create_signed_listing(0..1), true);
    }];
    for end in ends {
        let mut harness = Harness::new();
        start_prefetch(&mut harness, 1000, 0..1);
        end(&mut harness);
        assert_transfers(&harness, []);
        assert!(harness.downloads.list_downloads().is_empty());
    }
}

#[test]
fn command_that_waits_for_the_edition_of_a_prefetch_owns_its_files() {
    let mut harness = Harness::new();
    let prefetch_id = start_prefetch(&mut harness, 1000, 1..2);
    let id = harness.start(create_request(1000, "series"));
    assert_ne!(id, prefetch_id);
    (0..2).for_each(|_| deliver_edition(&mut harness, 1000, create_signed_listing(0..2), false));
    assert_transfers(&harness, 0..2);
    assert_prefetched(&harness, []);
}
