//! How downloads share the budget of locators.

use std::collections::BTreeSet;

use super::testbed::Testbed;
use crate::endpoint::Resources;
use crate::endpoint::transfer::{Owner, Source};
use crate::wire::Marks;
use crate::{CHUNK_LEN, ChunkSet, ContentHash, Event, Resume};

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

#[test]
fn partial_download_gets_three_locators_in_time_beside_thousands_without_a_chunk() {
    let mut testbed = Testbed::new(3);
    for index in 0..2000u32 {
        testbed.start_download(ContentHash(blake3::hash(&index.to_be_bytes()).into()));
    }
    let (hash, mut verified) = (ContentHash([u8::MAX; 32]), ChunkSet::new(2));
    verified.insert(1);
    let resume = Resume { size: 2 * CHUNK_LEN as u64, verified };
    let context = &mut testbed.downloader.borrow_context();
    testbed.downloads.start(context, (Owner::User, hash), Some(resume));
    let count_locators =
        |testbed: &Testbed| testbed.locators.iter().filter(|&&(_, other)| other == hash).count();
    testbed.wait_until(0.6, |testbed| count_locators(testbed) == 1);
    testbed.wait_until(18.0, |testbed| count_locators(testbed) == 3);
    testbed.run_for(20.0);
    assert_eq!(count_locators(&testbed), 3);
}

#[test]
#[should_panic(expected = "known issue: partial downloads have no order")]
fn known_issue_partial_download_waits_behind_thousands_of_partial_ones_after_a_restart() {
    let (mut testbed, mut verified) = (Testbed::new(4), ChunkSet::new(2));
    verified.insert(1);
    let hashes =
        Vec::from_iter((0..2000u32).map(|id| ContentHash::from_content(&id.to_be_bytes())));
    for &hash in &hashes {
        let resume = Resume { size: 2 * CHUNK_LEN as u64, verified: verified.clone() };
        let context = &mut testbed.downloader.borrow_context();
        testbed.downloads.start(context, (Owner::User, hash), Some(resume));
    }
    testbed.run_for(30.0);
    // Any one of them may be the download that was receiving data.
    let searched: BTreeSet<_> = testbed.locators.iter().map(|&(_, hash)| hash).collect();
    assert!(searched.len() > 1000);
    assert!(searched.len() == hashes.len(), "known issue: partial downloads have no order");
}

#[test]
fn retries_of_many_broken_routes_do_not_postpone_the_locator() {
    for seed in 0..20 {
        let mut testbed = Testbed::new(seed);
        let file = testbed.share_file(0, 1);
        testbed.refusal = Some(crate::BreakReason::LinkDown);
        testbed.start_download(file.hash);
        let Resources { router, tuning, .. } = &testbed.downloader.resources;
        let hops = router.derive_hops(crate::Role::Downloader, &file.hash.0, tuning);
        for _ in 0..16 {
            let (token, mut path) = testbed.issue_hit(&file.hash);
            path.hops = hops;
            let source = Source::new(testbed.now(), file.clone(), token, path, Marks::new(1.0));
            testbed.downloads.add_source(source);
        }
        testbed.wait_until(10.0, |testbed| !testbed.locators.is_empty());
        // A locator that left when an error arrived would show the true round trip.
        assert_eq!(testbed.locators[0].0.as_micros() % 250_000, 0, "seed {seed}");
    }
}

#[test]
fn parked_downloads_search_in_order_at_the_full_rate() {
    let mut testbed = Testbed::new(1);
    let hashes =
        Vec::from_iter((0..20_000u32).map(|id| ContentHash::from_content(&id.to_be_bytes())));
    hashes.iter().for_each(|&hash| testbed.start_download(hash));
    testbed.run_for(30.0);
    let searched = Vec::from_iter(testbed.locators.iter().map(|&(_, hash)| hash));
    // The burst, and 40 a second.
    assert!(searched.len() >= 128 + 1180, "{} locators", searched.len());
    assert!(searched == hashes[..searched.len()]);
}

#[test]
fn download_that_waits_for_space_leaves_hits_to_the_other_owners() {
    let mut testbed = Testbed::new(1);
    let file = testbed.share_file(1, 3 * CHUNK_LEN);
    testbed.downloader.resources.storage.is_full = true;
    testbed.start_download(file.hash);
    let key = (Owner::Memory, file.hash);
    testbed.downloads.start(&mut testbed.downloader.borrow_context(), key, None);
    for _ in 0..2 {
        let source = testbed.create_source(&file, 1e6);
        testbed.downloads.add_source(source);
    }
    testbed.run_for(10.0);
    let events = &testbed.downloader.resources.events;
    assert!(events.iter().any(|event| matches!(event, Event::ContentFetched { .. })));
}
