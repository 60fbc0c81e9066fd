//! Downloads that the user plays while they arrive.

use super::testbed::Testbed;
use crate::endpoint::transfer::Owner;
use crate::wire::Kind;
use crate::{CHUNK_LEN, FileInfo, StallReason};

const CHUNK_SIZE: u64 = CHUNK_LEN as u64;

fn start_download(testbed: &mut Testbed, file: &FileInfo) {
    let source = testbed.create_source(file, 1e5);
    testbed.downloads.add_source(source);
    testbed.start_download(file.hash);
}

fn set_read_offsets(testbed: &mut Testbed, file: &FileInfo, offsets: &[u64]) {
    testbed.downloads.set_read_offsets(testbed.now(), (Owner::User, file.hash), offsets);
}

fn count_readable_bytes(testbed: &Testbed, file: &FileInfo, offset: u64) -> Option<u64> {
    testbed.downloads.count_readable_bytes((Owner::User, file.hash), offset, u64::MAX)
}

#[test]
fn chunks_at_the_read_offsets_come_first_and_the_others_follow() {
    let mut testbed = Testbed::new(1);
    let file = testbed.share_file(1, 2000 * CHUNK_LEN);
    start_download(&mut testbed, &file);
    let offsets = [1000 * CHUNK_SIZE + 5, 1900 * CHUNK_SIZE];
    set_read_offsets(&mut testbed, &file, &offsets);
    testbed.wait_until(60.0, |testbed| {
        let is_read = |&offset| count_readable_bytes(testbed, &file, offset) > Some(8 * CHUNK_SIZE);
        offsets.iter().all(is_read)
    });
    assert_eq!(count_readable_bytes(&testbed, &file, 0), Some(0));
    testbed.wait_until(300.0, |testbed| testbed.is_verified(file.hash));
}

#[test]
fn nothing_is_readable_under_a_size_that_is_only_claimed() {
    let mut testbed = Testbed::new(2);
    let file = testbed.share_file(1, 100 * CHUNK_LEN);
    // The first chunks verify under this size too.
    start_download(&mut testbed, &FileInfo { size: file.size - CHUNK_SIZE, ..file.clone() });
    set_read_offsets(&mut testbed, &file, &[0]);
    for _ in 0..200 {
        testbed.run_for(0.05);
        assert_eq!(count_readable_bytes(&testbed, &file, 0), None);
    }
}

#[test]
fn streamed_download_is_never_queued() {
    let mut testbed = Testbed::new(3);
    testbed.downloader.resources.scheduler.set_uplink_rate(5e4);
    testbed.is_delivered = |cell| cell.kind != Kind::Data || cell.counter % 2 == 0;
    let files = Vec::from_iter((0..70).map(|id| testbed.share_file(id, 100 * CHUNK_LEN)));
    files.iter().for_each(|file| start_download(&mut testbed, file));
    testbed.run_for(1.0);
    let is_queued = |testbed: &Testbed, file: &FileInfo| {
        let status = testbed.downloads.get_status((Owner::User, file.hash));
        status.is_some_and(|status| status.stall == Some(StallReason::Queued))
    };
    let file = &files[50];
    assert!(is_queued(&testbed, file));
    set_read_offsets(&mut testbed, file, &[0]);
    for _ in 0..300 {
        testbed.run_for(0.1);
        assert!(!is_queued(&testbed, file));
    }
}

#[test]
fn chunks_that_a_stream_waits_for_are_taken_from_a_silent_circuit() {
    let mut testbed = Testbed::new(4);
    let file = testbed.share_file(1, 2000 * CHUNK_LEN);
    // The faster source gets the first requests. Its holder never sees them, since it has other keys.
    let mut unreachable = Testbed::new(5);
    testbed.downloads.add_source(unreachable.create_source(&file, 1e6));
    let source = testbed.create_source(&file, 5e5);
    testbed.downloads.add_source(source);
    testbed.start_download(file.hash);
    set_read_offsets(&mut testbed, &file, &[0]);
    testbed.wait_until(10.0, |testbed| count_readable_bytes(testbed, &file, 0).is_some());
    testbed
        .wait_until(1.0, |testbed| count_readable_bytes(testbed, &file, 0) >= Some(2 * CHUNK_SIZE));
}
