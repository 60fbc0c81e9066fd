//! Transfers whose disks stall or fill up.

use super::testbed::Testbed;
use crate::endpoint::transfer::Owner;
use crate::{CHUNK_LEN, ContentHash, Event, StallReason};

const CHUNK_COUNT: u32 = 1500;

/// Returns a download that has stored its first chunks.
fn start_transfer() -> (Testbed, ContentHash) {
    let mut testbed = Testbed::new(1);
    let file = testbed.share_file(1, CHUNK_COUNT as usize * CHUNK_LEN);
    let source = testbed.create_source(&file, 1e5);
    testbed.downloads.add_source(source);
    testbed.start_download(file.hash);
    testbed.wait_until(20.0, |testbed| get_verified_bytes(testbed, &file.hash) > 0);
    (testbed, file.hash)
}

fn get_verified_bytes(testbed: &Testbed, hash: &ContentHash) -> u64 {
    testbed.downloads.get_status((Owner::User, *hash)).unwrap().verified_bytes
}

fn assert_each_chunk_is_written_once(testbed: &mut Testbed, hash: ContentHash) {
    testbed.wait_until(120.0, |testbed| testbed.is_verified(hash));
    let indexes = &mut testbed.downloader.resources.storage.written_indexes;
    indexes.sort();
    assert!(indexes.iter().copied().eq(0..CHUNK_COUNT));
    for node in [&testbed.downloader, &testbed.holder] {
        let mut events = node.resources.events.iter();
        assert!(!events.any(|event| matches!(event, Event::CircuitBroken { .. })));
    }
}

#[test]
fn stalled_source_keeps_its_circuit() {
    let (mut testbed, hash) = start_transfer();
    testbed.holder.resources.storage.is_stalled = true;
    testbed.run_for(9.0);
    testbed.holder.resources.storage.is_stalled = false;
    assert_each_chunk_is_written_once(&mut testbed, hash);
}

#[test]
fn source_with_a_slow_disk_delivers_what_it_reads() {
    // The testbed retries a read 20 times a second.
    for (read_call_count, min_chunk_count) in [(6, 150), (20, 45), (60, 15)] {
        let (mut testbed, hash) = start_transfer();
        testbed.holder.resources.storage.read_call_count = read_call_count;
        let verified_bytes = get_verified_bytes(&testbed, &hash);
        testbed.run_for(60.0);
        let chunk_count = (get_verified_bytes(&testbed, &hash) - verified_bytes) / CHUNK_LEN as u64;
        assert!(chunk_count >= min_chunk_count, "{chunk_count} chunks at {read_call_count} calls");
    }
}

#[test]
fn stalled_downloader_requests_nothing_and_reports_only_written_chunks() {
    let (mut testbed, hash) = start_transfer();
    let verified_bytes = get_verified_bytes(&testbed, &hash);
    testbed.downloader.resources.storage.is_stalled = true;
    testbed.run_for(3.0);
    let queued_count = testbed.downloader.resources.storage.queued_indexes.len();
    testbed.run_for(60.0);
    assert_eq!(testbed.downloader.resources.storage.queued_indexes.len(), queued_count);
    assert_eq!(get_verified_bytes(&testbed, &hash), verified_bytes);
    testbed.downloader.resources.storage.is_stalled = false;
    assert_each_chunk_is_written_once(&mut testbed, hash);
}

#[test]
fn chunks_whose_writes_fail_later_are_fetched_again() {
    let (mut testbed, hash) = start_transfer();
    testbed.downloader.resources.storage.is_full = true;
    testbed.run_for(2.0);
    for _ in 0..300 {
        testbed.run_for(0.05);
        assert_eq!(
            testbed.downloads.get_status((Owner::User, hash)).unwrap().stall,
            Some(StallReason::DiskFull)
        );
    }
    testbed.downloader.resources.storage.is_full = false;
    assert_each_chunk_is_written_once(&mut testbed, hash);
}

#[test]
fn start_is_reported_with_the_first_written_chunk() {
    let mut testbed = Testbed::new(1);
    let file = testbed.share_file(1, CHUNK_COUNT as usize * CHUNK_LEN);
    let source = testbed.create_source(&file, 1e5);
    testbed.downloads.add_source(source);
    testbed.downloader.resources.storage.is_stalled = true;
    testbed.start_download(file.hash);
    testbed.run_for(5.0);
    assert_eq!(testbed.downloader.resources.events, []);
    testbed.downloader.resources.storage.is_stalled = false;
    let started = Event::DownloadStarted { file: file.clone() };
    testbed.wait_until(0.5, |testbed| testbed.downloader.resources.events.contains(&started));
    assert!(get_verified_bytes(&testbed, &file.hash) > 0);
}
