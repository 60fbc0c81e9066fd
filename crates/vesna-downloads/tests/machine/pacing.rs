//! Commands on more downloads than get their actions at once.

use std::time::Duration;

use vesna_downloads::{Action, Recovery, Removal};
use vesna_proto::ContentHash;

use crate::harness::{Harness, create_hash, create_request};

const FILE_COUNT: usize = 1000;

/// Returns the IDs of the requests, whose actions have not been taken.
fn start_requests(harness: &mut Harness) -> Vec<u64> {
    let requests = (0..FILE_COUNT).map(|number| create_request(number, &format!("{number}.mp3")));
    harness.downloads.start_requests(harness.now, requests.collect()).unwrap()
}

/// Takes all actions, and returns the hashes of the recoveries without answering them.
fn take_recoveries(harness: &mut Harness) -> Vec<ContentHash> {
    let actions = std::iter::from_fn(|| harness.downloads.poll_action());
    let find_hash = |action| match action {
        Action::Recover(target) => Some(target.hash),
        _ => None,
    };
    actions.filter_map(find_hash).collect()
}

#[test]
fn recoveries_are_issued_in_order_as_others_are_answered_or_take_long() {
    let mut harness = Harness::new();
    start_requests(&mut harness);
    let mut hashes = take_recoveries(&mut harness);
    assert_eq!(hashes.len(), 256);
    harness.downloads.handle_recovered(harness.now, hashes[0], Recovery::Partial(None));
    hashes.extend(take_recoveries(&mut harness));
    assert_eq!(hashes.len(), 257);
    for expected_count in [513, 769, FILE_COUNT] {
        harness.now = harness.now + Duration::from_secs(1);
        assert!(harness.downloads.poll_timeout().is_some_and(|time| time <= harness.now));
        harness.downloads.handle_timeout(harness.now, |_| None);
        hashes.extend(take_recoveries(&mut harness));
        assert_eq!(hashes.len(), expected_count);
    }
    assert!(hashes.into_iter().eq((0..FILE_COUNT).map(create_hash)));
}

#[test]
fn removal_reaches_the_downloads_whose_recovery_waits_and_those_that_run() {
    for is_running in [false, true] {
        let mut harness = Harness::new();
        let ids = start_requests(&mut harness);
        if is_running {
            harness.run_actions();
            assert_eq!(harness.transfers.len(), FILE_COUNT);
        }
        let (kept_id, removed_ids) = ids.split_last().unwrap();
        harness.downloads.remove_requests(harness.now, removed_ids, Removal::KeepFile).unwrap();
        harness.confirm_removals();
        assert!(harness.downloads.list_downloads().iter().map(|it| it.id).eq([*kept_id]));
        assert!(harness.transfers.keys().eq([&create_hash(FILE_COUNT - 1)]));
    }
}
