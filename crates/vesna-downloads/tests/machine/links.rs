//! Requests for a stable link whose collection has not arrived.

use vesna_downloads::{NewRequest, Selection};

use crate::collections::{
    assert_transfers, create_listing, deliver_collection, open_collection, select_path,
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
            harness.downloads.replace_hash(harness.now, id, create_hash(1001));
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
    harness.downloads.replace_hash(harness.now, id, create_hash(1001));
    deliver_collection(&mut harness, 1001, create_listing(0..3, Some("key")));
    assert_transfers(&harness, [1]);
}
