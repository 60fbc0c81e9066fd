use std::ops::Range;
use std::path::Path;

use vesna_downloads::{CollectionListing, DownloadFailure, DownloadState, Label, Member, Removal};
use vesna_proto::StallReason;

use crate::harness::{Harness, create_hash, create_request};

const EPISODE_SIZE: u64 = 30 << 20;
const DIRECTORY: &str = "/downloads/Series";

fn create_listing(numbers: Range<usize>, publisher_key: Option<&str>) -> CollectionListing {
    let create_member = |number| {
        let name = format!("{number}.mp3");
        let label = Label { name, directory: String::new(), size: Some(EPISODE_SIZE) };
        Member { hash: create_hash(number), label }
    };
    let (publisher_key, members) = (publisher_key.map(Into::into), numbers.map(create_member));
    CollectionListing { title: "Series".into(), publisher_key, members: members.collect() }
}

/// Fetches the collection whose own hash is that of `number`.
fn open_collection(harness: &mut Harness, number: usize, listing: CollectionListing) -> u64 {
    let id = harness.start(create_request(number, "series"));
    harness.receive_file(number, 1000);
    harness.take_publication();
    harness.downloads.handle_collection(harness.now, id, listing, DIRECTORY.into());
    harness.run_actions();
    id
}

fn complete_episodes(harness: &mut Harness, numbers: Range<usize>) {
    for number in numbers {
        harness.receive_file(number, EPISODE_SIZE);
        assert_eq!(harness.save_file(), Path::new(DIRECTORY).join(format!("{number}.mp3")));
    }
}

#[track_caller]
fn assert_transfers(harness: &Harness, numbers: Range<usize>) {
    assert!(harness.transfers.keys().copied().eq(numbers.map(create_hash)));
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
fn members_without_a_holder_do_not_block_the_others() {
    let mut harness = Harness::new();
    let id = open_collection(&mut harness, 1000, create_listing(0..300, None));
    let mut round_count = 0;
    while harness.get(id).stall != Some(StallReason::NotFound) {
        harness.transfers.values_mut().for_each(|it| it.stall = Some(StallReason::NotFound));
        harness.advance_clock(25);
        round_count += 1;
    }
    assert_transfers(&harness, 0..300);
    assert_eq!(round_count, 7);
}

#[test]
fn update_takes_over_the_requests_of_the_earlier_version() {
    let mut harness = Harness::new();
    let old_id = open_collection(&mut harness, 1000, create_listing(0..3, None));
    complete_episodes(&mut harness, 0..3);
    let new_id = open_collection(&mut harness, 1001, create_listing(0..5, None));
    assert!(harness.downloads.get_download(old_id).is_err());
    assert_eq!(harness.get(new_id).collection.unwrap().file_count, 5);
    assert_eq!(harness.downloads.list_downloads().len(), 6);
}

#[test]
fn directory_is_kept_from_another_publisher_and_from_an_unrelated_collection() {
    for (old_key, numbers, new_key, expected) in [
        (Some("a"), 5..9, Some("a"), true),
        (Some("a"), 0..9, Some("b"), false),
        (Some("a"), 0..9, None, false),
        (None, 2..9, None, true),
        (None, 5..9, None, false),
    ] {
        let mut harness = Harness::new();
        open_collection(&mut harness, 1000, create_listing(0..3, old_key));
        let listing = create_listing(numbers, new_key);
        let is_available =
            harness.downloads.is_directory_available(0, &listing, Path::new(DIRECTORY));
        assert_eq!(is_available, expected, "{old_key:?}, {new_key:?}");
    }
}

#[test]
fn false_size_fails_at_the_first_chunk() {
    let mut harness = Harness::new();
    let id = open_collection(&mut harness, 1000, create_listing(0..1, None));
    harness.receive_file(0, 1 << 35);
    harness.advance_clock(0);
    let failure = DownloadFailure::FalseSize { listed_size: EPISODE_SIZE, size: 1 << 35 };
    assert_eq!(harness.get(id).failure, Some(failure));
    assert_transfers(&harness, 0..0);
    assert_eq!(harness.downloads.iter_unfinished_hashes().count(), 0);
}

#[test]
fn removed_member_returns_when_the_collection_is_opened_again() {
    let mut harness = Harness::new();
    let id = open_collection(&mut harness, 1000, create_listing(0..3, None));
    harness.downloads.remove_requests(harness.now, &[id + 2], Removal::DeleteFile).unwrap();
    harness.confirm_removals();
    assert_eq!(harness.get(id).collection.unwrap().file_count, 2);
    assert_eq!(open_collection(&mut harness, 1000, create_listing(0..3, None)), id);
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
    listing.members.iter_mut().for_each(|member| member.hash = create_hash(0));
    let id = open_collection(&mut harness, 1000, listing);
    assert_eq!(harness.get(id).failure, Some(DownloadFailure::RepeatedFile { max_count: 500 }));
    assert_eq!(harness.downloads.list_downloads().len(), 1);
}

#[test]
fn members_go_on_after_a_restart_while_their_collection_is_fetched_again() {
    let mut harness = Harness::new();
    let id = open_collection(&mut harness, 3, create_listing(0..3, None));
    harness.downloads.remove_requests(harness.now, &[id + 1], Removal::DeleteFile).unwrap();
    harness.confirm_removals();
    harness.start(create_hash(3).into());
    harness.restart();
    assert_transfers(&harness, 1..4);
}
