//! Requests for a stable link whose collection has not arrived.

use vesna_downloads::{DownloadState, EditionRank, NewRequest, Removal, Selection};

use crate::collections::{
    assert_transfers, complete_episodes, create_listing, deliver_collection, open_collection,
    select_path,
};
use crate::harness::{Harness, create_hash, create_request};

const LINK: &str = "vesna:key/Series";

fn create_link_request(number: usize, selection: Selection) -> NewRequest {
    let (selection, stable_link) = (Some(selection), Some(LINK.into()));
    NewRequest { selection, stable_link, ..create_request(number, "series") }
}

#[test]
fn repeated_stable_link_takes_over_the_waiting_request_and_its_selection() {
    let mut harness = Harness::new();
    let id = harness.start(create_link_request(1000, select_path("0.mp3")));
    harness.restart();
    assert_eq!(harness.start(create_link_request(1001, select_path("2.mp3"))), id);
    assert_transfers(&harness, [1001]);
    deliver_collection(&mut harness, 1001, create_listing(0..3, Some("key")));
    assert_transfers(&harness, [0, 2]);
}

#[test]
fn stable_link_goes_on_while_a_hash_link_waits_for_the_replaced_edition() {
    for is_link_first in [true, false] {
        let mut requests =
            [create_link_request(1000, Selection::All), create_request(1000, "series")];
        requests.rotate_left(usize::from(!is_link_first));
        let mut harness = Harness::new();
        for id in requests.map(|request| harness.start(request)) {
            harness.downloads.replace_hash(harness.now, id, create_hash(1001), None);
        }
        harness.run_actions();
        assert_transfers(&harness, [1000, 1001]);
    }
}

#[test]
fn paused_request_keeps_its_stable_link_when_another_edition_is_opened() {
    let mut harness = Harness::new();
    let id = harness.start(create_link_request(1000, Selection::All));
    harness.downloads.pause_requests(harness.now, &[id]).unwrap();
    open_collection(&mut harness, 1001, create_listing(0..1, Some("key")));
    harness.restart();
    harness.downloads.resume_requests(harness.now, &[id]).unwrap();
    assert!(harness.downloads.iter_link_requests().eq([(id, LINK)]));
}

#[test]
fn stable_link_and_hash_link_for_one_edition_both_get_their_files() {
    let mut harness = Harness::new();
    harness.start(create_link_request(1000, select_path("0.mp3")));
    harness.start(create_request(1000, "series"));
    for _ in 0..2 {
        deliver_collection(&mut harness, 1000, create_listing(0..3, Some("key")));
    }
    assert_transfers(&harness, 0..3);
    assert_eq!(harness.downloads.list_collection_directories().len(), 1);
}

#[test]
fn hash_that_was_chosen_in_a_replaced_edition_selects_its_content_under_any_path() {
    let hashes = [1, 9].map(|number| create_hash(number).to_string());
    let mut harness = Harness::new();
    let id = harness.start(create_link_request(1000, Selection::Paths(hashes.into())));
    harness.downloads.replace_hash(harness.now, id, create_hash(1001), None);
    deliver_collection(&mut harness, 1001, create_listing(0..3, Some("key")));
    assert_transfers(&harness, [1]);
}

#[test]
fn neither_a_lookup_nor_a_repetition_moves_a_request_to_an_older_edition() {
    let create_rank = |statement_serials: &[u64], serial| {
        Some(Box::new(EditionRank {
            statement_serials: statement_serials.into(),
            serial,
            is_ahead_of_clock: false,
        }))
    };
    let mut harness = Harness::new();
    let edition_rank = create_rank(&[5], 20);
    let id =
        harness.start(NewRequest { edition_rank, ..create_link_request(1000, Selection::All) });
    harness.restart();
    for edition_rank in [create_rank(&[5], 19), create_rank(&[], 30)] {
        harness.downloads.replace_hash(harness.now, id, create_hash(999), edition_rank.clone());
        assert_eq!(
            harness.start(NewRequest { edition_rank, ..create_link_request(999, Selection::All) }),
            id
        );
        assert_transfers(&harness, [1000]);
    }
    harness.downloads.replace_hash(harness.now, id, create_hash(1001), create_rank(&[6], 1));
    harness.run_actions();
    assert_transfers(&harness, [1001]);
}

#[test]
fn request_does_not_wait_for_a_lost_edition_with_a_future_serial() {
    let [future, current] = [(u64::MAX, true), (20, false)].map(|(serial, is_ahead_of_clock)| {
        Some(Box::new(EditionRank { serial, is_ahead_of_clock, ..EditionRank::default() }))
    });
    let mut harness = Harness::new();
    let id = harness
        .start(NewRequest { edition_rank: future, ..create_link_request(1000, Selection::All) });
    harness.downloads.replace_hash(harness.now, id, create_hash(1001), current);
    harness.run_actions();
    assert_transfers(&harness, [1001]);
}

/// Requests a replaced edition by its stable link and the newest by its hash, and opens both.
fn open_edition_twice(harness: &mut Harness, is_link_opened_first: bool) -> [u64; 2] {
    let link_id = harness.start(create_link_request(1000, Selection::All));
    let hash_id = harness.start(create_request(1001, "series"));
    let listing = create_listing(0..3, Some("key"));
    if !is_link_opened_first {
        assert_eq!(deliver_collection(harness, 1001, listing.clone()), hash_id);
    }
    harness.downloads.replace_hash(harness.now, link_id, create_hash(1001), None);
    assert_eq!(deliver_collection(harness, 1001, listing.clone()), link_id);
    if is_link_opened_first {
        assert_eq!(deliver_collection(harness, 1001, listing), hash_id);
    }
    [link_id, hash_id]
}

#[test]
fn both_ids_name_the_collection_whichever_request_opens_it_first() {
    for is_link_opened_first in [true, false] {
        let mut harness = Harness::new();
        let ids = open_edition_twice(&mut harness, is_link_opened_first);
        harness.restart();
        for id in ids {
            harness.downloads.pause_requests(harness.now, &[id]).unwrap();
            assert_eq!(ids.map(|id| harness.get_state(id)), [DownloadState::Paused; 2]);
            harness.downloads.resume_requests(harness.now, &[id]).unwrap();
            harness.run_actions();
        }
        complete_episodes(&mut harness, 0..3);
        assert_eq!(ids.map(|id| harness.get_state(id)), [DownloadState::Completed; 2]);
        assert_eq!(harness.downloads.list_downloads().len(), 4);
    }
}

#[test]
fn replaced_id_cancels_its_successor_but_deletes_no_file() {
    let mut harness = Harness::new();
    let [replaced_id, id] = open_edition_twice(&mut harness, true);
    complete_episodes(&mut harness, 0..1);
    let mut remove =
        |removal| harness.downloads.remove_requests(harness.now, &[replaced_id], removal);
    assert!(remove(Removal::DeleteFile).is_err());
    remove(Removal::KeepFile).unwrap();
    assert_eq!(harness.get_state(id), DownloadState::Cancelled);
}
