use vesna_downloads::{NewRequest, Selection};

use crate::collections::{assert_transfers, create_listing, deliver_collection};
use crate::harness::{Harness, create_hash, create_request};

fn create_link_request(number: usize, selection: Selection) -> NewRequest {
    let stable_link = Some("vesna:key/series".to_owned());
    NewRequest { stable_link, selection: Some(selection), ..create_request(number, "series") }
}

/// Starts `requests`, and returns whether the first can then be moved to the edition 1002.
fn can_replace_first(requests: [NewRequest; 2]) -> bool {
    let mut harness = Harness::new();
    let [id, _] = requests.map(|request| harness.start(request));
    harness.restart();
    harness.downloads.replace_hash(harness.now, id, create_hash(1002));
    harness.get(id).hash == create_hash(1002)
}

#[test]
fn repeated_stable_link_takes_over_the_waiting_request_and_its_selection() {
    let mut harness = Harness::new();
    let id = harness.start(create_link_request(1001, Selection::Added));
    harness.restart();
    let selection = Selection::Paths(["1.mp3".to_owned()].into());
    assert_eq!(harness.start(create_link_request(1002, selection)), id);
    assert_transfers(&harness, [1002]);
    let mut listing = create_listing(0..3, Some("key"));
    listing.members[1].label.directory.clear();
    deliver_collection(&mut harness, 1002, listing);
    assert_transfers(&harness, 0..3);
    assert!(harness.downloads.list_fallbacks().is_empty());
}

#[test]
fn request_that_a_hash_link_shares_keeps_its_hash() {
    let (stable, exact) =
        (create_link_request(1001, Selection::Added), create_request(1001, "series"));
    assert!(can_replace_first([stable.clone(), stable.clone()]));
    assert!(!can_replace_first([stable.clone(), exact.clone()]));
    assert!(!can_replace_first([exact, stable]));
}

#[test]
#[should_panic(expected = "known issue: the stable link keeps waiting")]
fn known_issue_stable_link_waits_for_a_replaced_edition_beside_a_hash_link() {
    let requests = [create_link_request(1001, Selection::Added), create_request(1002, "series")];
    assert!(can_replace_first(requests), "known issue: the stable link keeps waiting");
}

#[test]
fn running_file_that_the_next_edition_renames_stays_requested() {
    let mut harness = Harness::new();
    harness.start(create_link_request(1001, Selection::Added));
    let mut listing = create_listing(0..2, Some("key"));
    listing.members[1].label.directory.clear();
    deliver_collection(&mut harness, 1001, listing.clone());
    harness.start(create_link_request(1002, Selection::Paths(["1.mp3".to_owned()].into())));
    listing.members[0].label.name = "renamed.mp3".to_owned();
    listing.serial += 1;
    deliver_collection(&mut harness, 1002, listing);
    let downloads = harness.downloads.list_downloads();
    assert!(downloads.iter().any(|download| download.name.as_deref() == Some("renamed.mp3")));
}
