//! What a downloader that builds its own cells can learn from a source, or deny to others.

use std::collections::BTreeSet;
use std::time::Duration;

use rand::RngExt;

use super::testbed::Testbed;
use crate::endpoint::{Path, Payload};
use crate::route::ROUTE_LIFETIME;
use crate::stats::DropReason;
use crate::wire::frame::{AccessToken, CircuitId, Frame, FrameKey, Request, Run};
use crate::wire::{Body, Kind, Label, Marks};
use crate::{CHUNK_LEN, ContentHash, GroupId, Time};

/// Sends an open with `frame`, under `label` or else its own label, which it returns.
fn send_open(
    testbed: &mut Testbed,
    (token, path, hash): (&AccessToken, &Path, ContentHash),
    label: Option<Label>,
    frame: &Frame<'_>,
) -> Label {
    let nonce = testbed.downloader.resources.rng.random();
    let label = label.unwrap_or(CircuitId::derive(&token.ticket, &nonce).label);
    let mut body = Body::with_capacity(128);
    body.as_output().extend(token.ticket.iter().chain(&nonce));
    let offset = body.as_mut_slice().len();
    body.as_output().extend([[0; 32], hash.0].as_flattened());
    frame.encode(0, body.as_output());
    FrameKey::derive(&token.secret, &[nonce]).seal(Kind::Open, 1, &mut body, offset);
    let payload = Payload { kind: Kind::Open, label, counter: 1, marks: Marks::new(1.0), body };
    testbed.downloader.borrow_context().send(path, &[], Duration::ZERO, payload);
    testbed.is_recording = true;
    label
}

fn send_empty_open(
    testbed: &mut Testbed,
    hit: (&AccessToken, &Path, ContentHash),
    label: Option<Label>,
) -> Label {
    send_open(testbed, hit, label, &Frame::Request(Request::default()))
}

fn list_answered_labels(testbed: &Testbed) -> BTreeSet<Label> {
    testbed.replies.iter().map(|cell| cell.label).collect()
}

#[test]
fn label_of_one_circuit_on_another_file_is_refused_whether_or_not_that_circuit_is_here() {
    for is_same_holder in [false, true] {
        let mut testbed = Testbed::new(1);
        let hashes = [1, 2].map(|id| testbed.share_file(id, 100).hash);
        let [first, second] = hashes.map(|hash| testbed.issue_hit(&hash));
        let label = match is_same_holder {
            true => send_empty_open(&mut testbed, (&first.0, &first.1, hashes[0]), None),
            false => 7,
        };
        send_empty_open(&mut testbed, (&second.0, &second.1, hashes[1]), Some(label));
        let own_label = send_empty_open(&mut testbed, (&second.0, &second.1, hashes[1]), None);
        testbed.run_for(2.5);
        assert_eq!(testbed.drop_reasons, [DropReason::UnknownCircuit]);
        assert_eq!(testbed.replies.len(), 1 + usize::from(is_same_holder));
        assert!(list_answered_labels(&testbed).contains(&own_label));
    }
}

#[test]
fn ticket_opens_nothing_on_the_route_of_another_hit_for_the_same_file() {
    let mut testbed = Testbed::new(2);
    let hash = testbed.share_file(1, 100).hash;
    let [(token, _), (_, path)] = [(); 2].map(|()| testbed.issue_hit(&hash));
    send_empty_open(&mut testbed, (&token, &path, hash), None);
    testbed.run_for(3.0);
    assert_eq!(testbed.drop_reasons, [DropReason::WrongRoute]);
    assert_eq!(testbed.replies, []);
}

#[test]
fn tickets_expire_at_random_ages_while_their_key_is_live() {
    let mut testbed = Testbed::new(3);
    let hash = testbed.share_file(1, 100).hash;
    let mut measure_lifetime_s = |_| {
        testbed.holder.now = Time::ZERO;
        let ticket = testbed.issue_hit(&hash).0.ticket;
        let is_expired = |&age_s: &u64| {
            testbed.holder.now = Time::ZERO + Duration::from_secs(age_s);
            AccessToken::redeem(&testbed.holder.borrow_context(), ticket).is_none()
        };
        (ROUTE_LIFETIME.as_secs()..).take(1000).find(is_expired).unwrap()
    };
    let lifetimes_s: BTreeSet<u64> = (0..100).map(&mut measure_lifetime_s).collect();
    assert!(lifetimes_s.len() > 20, "{lifetimes_s:?}");
    // A key opens for 12 minutes after its last use.
    assert!(lifetimes_s.iter().all(|lifetime_s| (660..700).contains(lifetime_s)));
}

#[test]
fn data_cells_have_two_lengths_for_all_files_and_most_have_the_shorter() {
    let mut testbed = Testbed::new(4);
    testbed.is_recording = true;
    for (id, size) in
        (0..).zip([0, 1, CHUNK_LEN, 3 * CHUNK_LEN + 461, 70 * CHUNK_LEN - 1, 2001 * CHUNK_LEN + 5])
    {
        let file = testbed.share_file(id, size);
        let source = testbed.create_source(&file, 1e6);
        testbed.downloads.add_source(source);
        testbed.start_download(file.hash);
        testbed.wait_until(60.0, |testbed| testbed.is_verified(file.hash));
    }
    let data_cells = testbed.replies.iter().filter(|cell| cell.kind == Kind::Data);
    let mut lens: Vec<usize> = data_cells.map(|cell| cell.get_encoded_len()).collect();
    lens.sort();
    assert_eq!(lens[0], lens[lens.len() * 3 / 4]);
    lens.dedup();
    assert_eq!(lens.len(), 2, "{lens:?}");
}

#[test]
fn one_ticket_opens_four_circuits() {
    let mut testbed = Testbed::new(5);
    let hash = testbed.share_file(1, 100).hash;
    let (token, path) = testbed.issue_hit(&hash);
    for _ in 0..100 {
        send_empty_open(&mut testbed, (&token, &path, hash), None);
    }
    testbed.run_for(3.0);
    assert_eq!(list_answered_labels(&testbed).len(), 4);
    assert_eq!(testbed.drop_reasons, [DropReason::OverLimit; 96]);
}

#[test]
fn download_starts_and_finishes_while_opens_keep_the_table_full() {
    let mut testbed = Testbed::new(6);
    let file = testbed.share_file(0, 300 * CHUNK_LEN);
    let hashes: Vec<_> = (1..=1000).map(|id| testbed.share_file(id, 8).hash).collect();
    for second in 0..20 {
        for hash in &hashes[..600] {
            let (token, path) = testbed.issue_hit(hash);
            send_empty_open(&mut testbed, (&token, &path, *hash), None);
        }
        testbed.is_recording = false;
        if second == 10 {
            assert!(testbed.uploads.count_open() > 3000);
            let source = testbed.create_source(&file, 1e6);
            testbed.downloads.add_source(source);
            testbed.start_download(file.hash);
        }
        testbed.run_for(1.0);
    }
    assert!(testbed.is_verified(file.hash));
}

#[test]
fn frame_of_an_unknown_type_counts_as_a_keepalive() {
    let mut testbed = Testbed::new(7);
    let hash = testbed.share_file(1, 100).hash;
    let (token, path) = testbed.issue_hit(&hash);
    let label = send_open(&mut testbed, (&token, &path, hash), None, &Frame::Unknown(200));
    testbed.run_for(3.0);
    assert_eq!(list_answered_labels(&testbed), [label].into());
}

/// Shares files with `ids`, in the directory `name`.
fn share_directory(
    testbed: &mut Testbed,
    name: &str,
    ids: std::ops::Range<u32>,
) -> Vec<ContentHash> {
    let hashes = Vec::from_iter(ids.map(|id| testbed.share_file(id, 100).hash));
    let group = GroupId::for_directory(&[], name.as_bytes());
    testbed.holder.resources.storage.groups.extend(hashes.iter().map(|&hash| (hash, group)));
    hashes
}

/// Returns the kinds and lengths of the replies to an open of the file that `select_hash` returns, with
/// the time of the first, on a ticket for the first of `[own directory, other directory, no directory]`.
fn record_replies(
    select_hash: impl Fn(&[Vec<ContentHash>; 3]) -> ContentHash,
) -> (Vec<(Kind, usize)>, f64) {
    let mut testbed = Testbed::new(8);
    let own = share_directory(&mut testbed, "own", 0..2);
    let other = share_directory(&mut testbed, "other", 2..4);
    let hashes = [own, other, vec![testbed.share_file(4, 100).hash]];
    // Enough downloads to make the source refuse a further one as busy, if it looked at them.
    for hash in [hashes[1][0]; 8] {
        let (token, path) = testbed.issue_hit(&hash);
        send_empty_open(&mut testbed, (&token, &path, hash), None);
    }
    let (token, path) = testbed.issue_hit(&hashes[0][0]);
    let runs = vec![Run { chunks: 0..1, omitted_node_count: 0 }];
    let frame = Frame::Request(Request { runs, ..Request::default() });
    let label = send_open(&mut testbed, (&token, &path, select_hash(&hashes)), None, &frame);
    let delay_s = testbed.wait_until(5.0, |testbed| list_answered_labels(testbed).contains(&label));
    testbed.run_for(2.0);
    let replies = testbed.replies.iter().filter(|cell| cell.label == label);
    (replies.map(|cell| (cell.kind, cell.get_encoded_len())).collect(), delay_s)
}

#[test]
fn ticket_opens_its_group_and_has_one_refusal_for_every_other_file() {
    assert_eq!(record_replies(|hashes| hashes[0][1]).0[0].0, Kind::Data);
    let absent = record_replies(|_| ContentHash([9; 32]));
    assert!(matches!(absent.0[..], [(Kind::Status, _)]), "{absent:?}");
    assert_eq!(record_replies(|hashes| hashes[1][0]), absent);
    assert_eq!(record_replies(|hashes| hashes[2][0]), absent);
}

#[test]
fn ticket_for_a_file_without_a_group_opens_no_other() {
    let mut testbed = Testbed::new(9);
    let hashes = [1, 2].map(|id| testbed.share_file(id, 100).hash);
    let (token, path) = testbed.issue_hit(&hashes[0]);
    send_empty_open(&mut testbed, (&token, &path, hashes[1]), None);
    testbed.run_for(3.0);
    assert_eq!((testbed.replies.len(), testbed.uploads.count_open()), (1, 0));
}

#[test]
fn open_waits_while_the_storage_reads_the_list() {
    let mut testbed = Testbed::new(10);
    let hashes = share_directory(&mut testbed, "own", 0..2);
    let (token, path) = testbed.issue_hit(&hashes[0]);
    testbed.holder.resources.storage.is_stalled = true;
    send_empty_open(&mut testbed, (&token, &path, hashes[1]), None);
    testbed.run_for(4.0);
    assert_eq!(testbed.replies, []);
    testbed.holder.resources.storage.is_stalled = false;
    testbed.wait_until(0.2, |testbed| testbed.uploads.count_open() == 1);
}

#[test]
fn ticket_for_a_group_opens_256_circuits_and_refused_ones_take_none_of_them() {
    let mut testbed = Testbed::new(11);
    let hashes = share_directory(&mut testbed, "own", 0..300);
    let (token, path) = testbed.issue_hit(&hashes[0]);
    for hash in (0..=u8::MAX).map(|byte| ContentHash([byte; 32])) {
        send_empty_open(&mut testbed, (&token, &path, hash), None);
    }
    testbed.run_for(2.5);
    for &hash in &hashes {
        send_empty_open(&mut testbed, (&token, &path, hash), None);
    }
    testbed.run_for(2.5);
    assert_eq!(testbed.uploads.count_open(), 256);
    assert_eq!(testbed.drop_reasons, [DropReason::OverLimit; 44]);
}

#[test]
fn tickets_for_one_group_have_no_byte_in_common() {
    let mut testbed = Testbed::new(12);
    let hash = share_directory(&mut testbed, "own", 0..1)[0];
    let tickets = Vec::from_iter((0..64).map(|_| testbed.issue_hit(&hash).0.ticket));
    for index in 0..tickets[0].len() {
        assert!(BTreeSet::from_iter(tickets.iter().map(|ticket| ticket[index])).len() > 40);
    }
}
