use vesna_downloads::{EditionRank, NewRequest, Selection};

use crate::collections::{assert_transfers, create_listing, deliver_collection, open_collection};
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
    harness.downloads.replace_hash(harness.now, id, create_hash(1002), EditionRank::default());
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
fn known_issue_stable_link_waits_in_a_request_that_a_hash_link_shares() {
    let mut harness = Harness::new();
    let id = harness.start(create_link_request(1001, Selection::Added));
    harness.start(create_request(1001, "series"));
    harness.downloads.replace_hash(harness.now, id, create_hash(1002), EditionRank::default());
    assert!(
        harness.get(id).hash == create_hash(1002),
        "known issue: the stable link keeps waiting"
    );
}

/// Returns whether a request for the edition 1001 can be moved to 1003 after 1002 was opened.
fn can_replace_after_other_edition(is_paused: bool) -> bool {
    let mut harness = Harness::new();
    let id = harness.start(create_link_request(1001, Selection::Added));
    if is_paused {
        harness.downloads.pause_requests(harness.now, &[id]).unwrap();
    }
    let opened_id = open_collection(&mut harness, 1002, create_listing(0..1, Some("key")));
    harness.downloads.discard_fallbacks(opened_id, "vesna:key/series");
    harness.downloads.resume_requests(harness.now, &[id]).unwrap();
    harness.run_actions();
    harness.downloads.replace_hash(harness.now, id, create_hash(1003), EditionRank::default());
    harness.get(id).hash == create_hash(1003)
}

#[test]
fn running_request_keeps_its_stable_link_when_another_edition_is_opened() {
    assert!(can_replace_after_other_edition(false));
}

#[test]
#[should_panic(expected = "known issue: the stable link is discarded")]
fn known_issue_paused_request_loses_its_stable_link_when_another_edition_is_opened() {
    assert!(can_replace_after_other_edition(true), "known issue: the stable link is discarded");
}

#[test]
fn stable_link_takes_the_edition_that_a_hash_link_requests_and_both_keep_their_files() {
    let selections = [Selection::Added, Selection::Paths(["1.mp3".to_owned()].into())];
    for (stable_index, is_stable_first) in [(0, true), (0, false), (1, true), (1, false)] {
        let mut harness = Harness::new();
        let selection = Some(selections[1 - stable_index].clone());
        let mut requests = [
            create_link_request(1001, selections[stable_index].clone()),
            NewRequest { selection, ..create_request(1002, "series") },
        ];
        requests.rotate_left(usize::from(!is_stable_first));
        let ids = requests.map(|request| harness.start(request));
        let stable_id = ids[usize::from(!is_stable_first)];
        harness.downloads.replace_hash(
            harness.now,
            stable_id,
            create_hash(1002),
            EditionRank::default(),
        );
        assert_eq!(harness.get(stable_id).hash, create_hash(1002));
        for _ in ids {
            harness.restart();
            deliver_collection(&mut harness, 1002, create_listing(0..3, Some("key")));
        }
        harness.confirm_removals();
        assert_transfers(&harness, 0..3);
        assert_eq!(harness.downloads.list_downloads().len(), 4);
    }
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

fn create_rank(statement_serials: &[u64], serial: u64) -> EditionRank {
    let (link, statement_serials) = ("vesna:key/series".to_owned(), statement_serials.to_vec());
    EditionRank { link, statement_serials, serial }
}

#[test]
fn neither_a_lookup_nor_a_repetition_moves_a_request_to_an_older_edition() {
    let create_ranked_request = |number, rank| NewRequest {
        edition_rank: Some(Box::new(rank)),
        ..create_link_request(number, Selection::Added)
    };
    let steps = [
        (1002, create_rank(&[], 4), 1001),
        (1003, create_rank(&[], 7), 1003),
        (1004, create_rank(&[], 6), 1003),
        // A redirect outranks every edition of the earlier key.
        (1005, create_rank(&[8], 1), 1005),
        (1006, create_rank(&[], 9), 1005),
    ];
    for is_repetition in [false, true] {
        let mut harness = Harness::new();
        let id = harness.start(create_ranked_request(1001, create_rank(&[], 5)));
        for (number, rank, expected_number) in steps.clone() {
            harness.restart();
            match is_repetition {
                true => assert_eq!(harness.start(create_ranked_request(number, rank)), id),
                false => harness.downloads.replace_hash(harness.now, id, create_hash(number), rank),
            }
            harness.run_actions();
            assert_eq!(harness.get(id).hash, create_hash(expected_number), "{number}");
        }
    }
}

#[test]
#[should_panic(expected = "known issue: the request moves to the older edition")]
fn known_issue_request_without_a_rank_moves_to_an_older_edition() {
    let mut harness = Harness::new();
    // An earlier version stored no `edition_rank` with this request for the second edition.
    let id = harness.start(create_link_request(1002, Selection::Added));
    harness.restart();
    harness.downloads.replace_hash(harness.now, id, create_hash(1001), create_rank(&[], 1));
    assert!(
        harness.get(id).hash == create_hash(1002),
        "known issue: the request moves to the older edition"
    );
}

#[test]
#[should_panic(expected = "known issue: the request keeps the lost edition")]
fn known_issue_request_waits_for_a_lost_edition_with_a_future_serial() {
    let mut harness = Harness::new();
    // The edition 1001 was signed with a clock ahead, so its serial exceeds that of its successor.
    let id = harness.start(NewRequest {
        edition_rank: Some(Box::new(create_rank(&[], 9))),
        ..create_link_request(1001, Selection::Added)
    });
    harness.downloads.replace_hash(harness.now, id, create_hash(1002), create_rank(&[], 5));
    assert!(
        harness.get(id).hash == create_hash(1002),
        "known issue: the request keeps the lost edition"
    );
}
