//! How downloads share the budget of locators.

use std::collections::BTreeSet;

use super::testbed::Testbed;
use crate::ContentHash;

const WAITING_COUNT: u8 = 250;

/// Starts downloads that have no holder: more than the budget has first locators for.
fn start_waiting_downloads(testbed: &mut Testbed) {
    (0..WAITING_COUNT).for_each(|index| testbed.start_download(ContentHash([index; 32])));
}

#[test]
fn new_download_precedes_an_earlier_batch_and_repeats_its_locator() {
    let mut testbed = Testbed::new(1);
    start_waiting_downloads(&mut testbed);
    testbed.run_for(0.5);
    let hash = ContentHash([u8::MAX; 32]);
    let count_locators =
        |testbed: &Testbed| testbed.locators.iter().filter(|&&(_, other)| other == hash).count();
    testbed.start_download(hash);
    testbed.wait_until(0.6, |testbed| count_locators(testbed) == 1);
    testbed.wait_until(90.0, |testbed| count_locators(testbed) == 2);
}

#[test]
fn every_waiting_download_repeats_its_locator() {
    let mut testbed = Testbed::new(2);
    start_waiting_downloads(&mut testbed);
    testbed.run_for(10.0);
    testbed.locators.clear();
    testbed.run_for(90.0);
    let hashes: BTreeSet<_> = testbed.locators.iter().map(|&(_, hash)| hash).collect();
    assert_eq!(hashes.len(), usize::from(WAITING_COUNT));
}
