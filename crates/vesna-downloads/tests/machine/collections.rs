use std::ops::Range;
use std::path::{Path, PathBuf};

use vesna_downloads::{
    Action, CollectionOrigin, DownloadFailure, DownloadState, ListedFile, Listing, NewEdition,
    NewRequest, Removal, Selection,
};
use vesna_proto::{BreakReason, StallReason};

use crate::harness::{Harness, create_hash, create_request};

pub(crate) const EPISODE_SIZE: u64 = 30 << 20;
pub(crate) const DIRECTORY: &str = "/downloads/Series";

pub(crate) fn create_listing(numbers: Range<usize>, publisher_key: Option<&str>) -> Listing {
    let create_file = |number| ListedFile {
        hash: create_hash(number),
        path: format!("{number}.mp3"),
        size: EPISODE_SIZE,
        sanitized_path: None,
    };
    Listing {
        title: "Series".into(),
        publisher_key: publisher_key.map(Into::into),
        serial: 0,
        files: numbers.map(create_file).collect(),
        unknown_file_count: 0,
        erased_files: Vec::new(),
    }
}

pub(crate) fn create_edition(listing: Listing, vacant_directory: PathBuf) -> NewEdition {
    let origin = CollectionOrigin::Stranger;
    NewEdition {
        followed_link: None,
        redirected_links: Default::default(),
        listing: listing.into(),
        stable_link: None,
        origin,
        is_key_retired: false,
        vacant_directory,
        found_directory: None,
    }
}

pub(crate) fn select_path(path: &str) -> Selection {
    Selection::Paths([path.to_owned()].into())
}

/// Fetches the collection whose own hash is that of `number`.
pub(crate) fn open_collection(harness: &mut Harness, number: usize, listing: Listing) -> u64 {
    harness.start(create_request(number, "series"));
    deliver_collection(harness, number, listing)
}

/// Completes the running transfer of the collection `number`, and returns the ID of its request.
pub(crate) fn deliver_collection(harness: &mut Harness, number: usize, listing: Listing) -> u64 {
    harness.run_actions();
    harness.receive_file(number, 1000);
    let id = harness.take_publication().0.id;
    let vacant_directory = reserve_vacant_directory(harness);
    harness.downloads.handle_collection(harness.now, id, create_edition(listing, vacant_directory));
    harness.run_actions();
    id
}

pub(crate) fn reserve_vacant_directory(harness: &mut Harness) -> PathBuf {
    let numbered = (2..u32::MAX).map(|number| format!("{DIRECTORY} ({number})"));
    let mut paths = [DIRECTORY.to_owned()].into_iter().chain(numbered).map(PathBuf::from);
    paths.find(|path| harness.reserved_directories.insert(path.clone())).unwrap()
}

pub(crate) fn start_selection(harness: &mut Harness, number: usize, selection: Selection) -> u64 {
    harness.start(NewRequest { selection: Some(selection), ..create_request(number, "series") })
}

pub(crate) fn complete_episodes(harness: &mut Harness, numbers: Range<usize>) {
    for number in numbers {
        harness.receive_file(number, EPISODE_SIZE);
        assert_eq!(harness.save_file(), Path::new(DIRECTORY).join(format!("{number}.mp3")));
    }
}

#[track_caller]
pub(crate) fn assert_transfers(harness: &Harness, numbers: impl IntoIterator<Item = usize>) {
    let expected: Vec<_> = numbers.into_iter().map(create_hash).collect();
    assert_eq!(Vec::from_iter(harness.transfers.keys().copied()), expected);
}

/// Returns the state of the collection `id`, and its numbers of completed and of listed files.
pub(crate) fn get_progress(harness: &Harness, id: u64) -> (DownloadState, usize, usize) {
    let summary = harness.get(id).collection.unwrap();
    (harness.get_state(id), summary.completed_file_count, summary.file_count)
}

#[test]
fn members_start_in_order_across_a_pause_and_a_restart() {
    let mut harness = Harness::new();
    let id = open_collection(&mut harness, 1000, create_listing(0..300, None));
    assert_transfers(&harness, 0..4);
    complete_episodes(&mut harness, 0..10);
    assert_transfers(&harness, 10..14);

    harness.downloads.pause_requests(harness.now, &[id]).unwrap();
    harness.restart();
    assert_eq!(harness.get_state(id), DownloadState::Paused);
    assert_transfers(&harness, 0..0);
    harness.downloads.resume_requests(harness.now, &[id]).unwrap();
    harness.restart();
    assert_transfers(&harness, 10..14);
    let download = harness.get(id);
    assert_eq!(download.verified_bytes, 10 * EPISODE_SIZE);
    assert_eq!(download.size, Some(300 * EPISODE_SIZE));

    complete_episodes(&mut harness, 10..300);
    let download = harness.get(id);
    assert_eq!((download.state, download.path), (DownloadState::Completed, Some(DIRECTORY.into())));
    assert_eq!(download.collection.unwrap().completed_file_count, 300);
}

#[test]
fn no_member_starts_before_the_directory_of_its_collection_is_stored() {
    let mut harness = Harness::new();
    let id = harness.start(create_request(1000, "series"));
    harness.receive_file(1000, 1000);
    let listing = create_listing(0..8, None);
    harness.downloads.handle_collection(harness.now, id, create_edition(listing, DIRECTORY.into()));
    let actions = Vec::from_iter(std::iter::from_fn(|| harness.downloads.poll_action()));
    assert!(actions.contains(&Action::StoreEdition(id)));
    assert!(!actions.iter().any(|action| matches!(action, Action::Recover(_))));

    harness.downloads.handle_edition_stored(harness.now, id);
    harness.run_actions();
    assert_transfers(&harness, 0..4);
}

#[test]
fn members_without_a_holder_do_not_block_the_others() {
    let mut harness = Harness::new();
    let id = open_collection(&mut harness, 1000, create_listing(0..300, None));
    let mut round_count = 0;
    while harness.get(id).stall != Some(StallReason::NotFound) {
        harness
            .transfers
            .values_mut()
            .for_each(|status| status.stall = Some(StallReason::NotFound));
        harness.advance_clock(25);
        round_count += 1;
    }
    assert_transfers(&harness, 0..300);
    assert_eq!(round_count, 7);
}

#[test]
fn members_whose_circuits_keep_breaking_do_not_block_the_others() {
    let mut harness = Harness::new();
    open_collection(&mut harness, 1000, create_listing(0..20, None));
    let stall = Some(StallReason::Broken(BreakReason::SourceBusy));
    harness.transfers.values_mut().for_each(|status| status.stall = stall);
    harness.advance_clock(5);
    assert_transfers(&harness, 0..4);
    harness.advance_clock(10);
    assert_transfers(&harness, 0..8);
}

#[test]
fn stored_bytes_grow_linearly_with_the_number_of_files() {
    let [small, large] = [1000, 10_000].map(|file_count| {
        let mut harness = Harness::new();
        open_collection(&mut harness, 100_000, create_listing(0..file_count, None));
        let mut stored_bytes = 0;
        for first_number in (0..file_count).step_by(40) {
            complete_episodes(&mut harness, first_number..first_number + 40);
            harness.advance_clock(1);
            harness.pending.clear();
            if harness.store_time.take_if(|time| *time <= harness.now).is_some() {
                stored_bytes += harness.commit_changes();
            }
        }
        assert_eq!(harness.store_time, None, "the completion is not stored");
        stored_bytes
    });
    assert!(large <= 15 * small, "{small} and {large} bytes");
}

#[test]
fn cancelled_collection_counts_all_of_its_files_and_can_go_on() {
    for removal in [Removal::KeepFile, Removal::DeleteIfNew] {
        let mut harness = Harness::new();
        let id = open_collection(&mut harness, 1000, create_listing(0..8, None));
        complete_episodes(&mut harness, 0..1);
        harness.downloads.remove_requests(harness.now, &[id], removal).unwrap();
        assert!(harness.confirm_removals().is_empty());
        assert_eq!(harness.downloads.iter_unfinished_hashes().count(), 0);
        harness.restart();
        assert_eq!(get_progress(&harness, id), (DownloadState::Cancelled, 1, 8));
        assert_transfers(&harness, 0..0);

        harness.downloads.resume_requests(harness.now, &[id]).unwrap();
        harness.run_actions();
        assert_transfers(&harness, 1..5);
        for _ in 0..2 {
            harness.downloads.remove_requests(harness.now, &[id], removal).unwrap();
            assert!(harness.confirm_removals().is_empty());
        }
        assert_eq!(harness.downloads.list_downloads(), []);
    }
}

#[test]
fn collection_that_is_cancelled_before_its_first_file_leaves_nothing() {
    let mut harness = Harness::new();
    let id = open_collection(&mut harness, 1000, create_listing(0..8, None));
    harness.downloads.remove_requests(harness.now, &[id], Removal::KeepFile).unwrap();
    harness.confirm_removals();
    assert!(!harness.serialize_list().contains("Series"));
    assert!(harness.reserved_directories.is_empty() && harness.transfers.is_empty());
}

#[test]
fn chosen_files_are_fetched_and_then_more_and_then_the_rest() {
    let mut listing = create_listing(0..4, None);
    listing.files[2].path = "extras/1/2.mp3".into();
    let mut harness = Harness::new();
    let id = start_selection(&mut harness, 1000, select_path("extra"));
    deliver_collection(&mut harness, 1000, listing.clone());
    assert_eq!(
        harness.get(id).failure,
        Some(DownloadFailure::UnknownMember { path: "extra".into() }.into())
    );

    start_selection(&mut harness, 1000, select_path("1.mp3"));
    deliver_collection(&mut harness, 1000, listing);
    assert_transfers(&harness, [1]);
    complete_episodes(&mut harness, 1..2);
    assert_eq!(get_progress(&harness, id), (DownloadState::Completed, 1, 4));

    start_selection(&mut harness, 1000, select_path("extras"));
    assert_transfers(&harness, [2]);
    harness.receive_file(2, EPISODE_SIZE);
    harness.save_file();

    harness.downloads.resume_requests(harness.now, &[id]).unwrap();
    harness.run_actions();
    assert_transfers(&harness, [0, 3]);
}

#[test]
fn false_size_fails_at_the_first_chunk() {
    let mut harness = Harness::new();
    let id = open_collection(&mut harness, 1000, create_listing(0..1, None));
    harness.receive_file(0, 1 << 35);
    harness.advance_clock(0);
    let failure = DownloadFailure::FalseSize { listed_size: EPISODE_SIZE, size: 1 << 35 };
    assert_eq!(harness.get(id).failure, Some(failure.into()));
    assert_transfers(&harness, 0..0);
    assert_eq!(harness.downloads.iter_unfinished_hashes().count(), 0);
}

#[test]
fn removed_member_returns_only_when_a_selection_names_it() {
    let mut harness = Harness::new();
    let id = open_collection(&mut harness, 1000, create_listing(0..3, None));
    harness.downloads.remove_requests(harness.now, &[id + 2], Removal::DeleteFile).unwrap();
    harness.confirm_removals();
    assert_eq!(harness.get(id).collection.unwrap().requested_file_count, 2);
    assert_eq!(harness.start(create_request(1000, "series")), id);
    assert_transfers(&harness, [0, 2]);
    assert_eq!(start_selection(&mut harness, 1000, Selection::All), id);
    assert_transfers(&harness, 0..3);
}

#[test]
fn deleting_a_collection_deletes_its_files_and_starts_no_other_member() {
    let mut harness = Harness::new();
    let id = open_collection(&mut harness, 1000, create_listing(0..20, None));
    complete_episodes(&mut harness, 0..2);
    harness.downloads.remove_requests(harness.now, &[id], Removal::DeleteFile).unwrap();
    harness.advance_clock(1);
    assert_transfers(&harness, 0..0);
    assert_eq!(harness.confirm_removals().len(), 2);
    assert_eq!(harness.downloads.list_downloads(), []);
}

#[test]
fn collection_that_repeats_one_file_is_refused() {
    let mut harness = Harness::new();
    let mut listing = create_listing(0..10_000, None);
    listing.files.iter_mut().for_each(|file| file.hash = create_hash(0));
    let id = open_collection(&mut harness, 1000, listing);
    assert_eq!(
        harness.get(id).failure,
        Some(DownloadFailure::RepeatedFile { max_count: 500 }.into())
    );
    assert_eq!(harness.downloads.list_downloads().len(), 1);
}

#[test]
fn selected_directory_that_has_one_member_gets_its_other_files() {
    for publisher_key in [None, Some("key")] {
        let mut listing = create_listing(0..3, publisher_key);
        listing.files[..2].iter_mut().for_each(|file| file.path.insert_str(0, "extras/"));
        let mut harness = Harness::new();
        start_selection(&mut harness, 1000, select_path("extras/0.mp3"));
        deliver_collection(&mut harness, 1000, listing);
        harness.receive_file(0, EPISODE_SIZE);
        harness.save_file();
        harness.restart();
        for path in ["extras", "extras/"] {
            start_selection(&mut harness, 1000, select_path(path));
            // The harness verifies a completed file by fetching it.
            assert_transfers(&harness, 0..2);
        }
    }
}

#[test]
fn imported_collection_without_its_list_fetches_that_when_it_is_resumed() {
    let mut harness = Harness::new();
    let partial = Listing { unknown_file_count: 2, ..create_listing(0..1, None) };
    let id = open_collection(&mut harness, 1000, partial);
    complete_episodes(&mut harness, 0..1);
    harness.downloads.resume_requests(harness.now, &[id]).unwrap();
    let id = deliver_collection(&mut harness, 1000, create_listing(0..3, None));
    assert_eq!(harness.get(id).path, Some(DIRECTORY.into()));
    assert_transfers(&harness, 0..3);
}

#[test]
fn collection_reports_its_progress_once_a_second() {
    let mut harness = Harness::new();
    open_collection(&mut harness, 1000, create_listing(0..300, None));
    complete_episodes(&mut harness, 0..20);
    harness.advance_clock(1);
    let reports = harness.collection_progress.iter();
    let counts = reports.map(|own| own.collection.as_ref().unwrap().completed_file_count);
    assert_eq!(Vec::from_iter(counts), [20]);
}
