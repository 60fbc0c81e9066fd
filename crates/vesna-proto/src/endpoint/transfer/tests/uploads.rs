//! What a downloader that builds its own cells can learn from a source, or deny to others.

use std::collections::BTreeSet;
use std::time::Duration;

use rand::RngExt;

use super::testbed::Testbed;
use crate::endpoint::transfer::{AccessToken, DropReason};
use crate::endpoint::{Path, Payload};
use crate::route::ROUTE_LIFETIME;
use crate::wire::frame::{CircuitId, Frame, FrameKey, Request};
use crate::wire::{Body, Kind, Label, Marks};
use crate::{CHUNK_LEN, Time};

/// Sends an open with `frame`, under `label` or else its own label, which it returns.
fn send_open(
    testbed: &mut Testbed,
    (token, path): (&AccessToken, &Path),
    label: Option<Label>,
    frame: &Frame<'_>,
) -> Label {
    let nonce = testbed.downloader.resources.rng.random();
    let label = label.unwrap_or(CircuitId::derive(&token.ticket, &nonce).label);
    let mut body = Body::with_capacity(128);
    body.as_output().extend(token.ticket.iter().chain(&nonce));
    let offset = body.as_mut_slice().len();
    frame.encode(0, body.as_output());
    FrameKey::derive(&token.secret, &[nonce]).seal(Kind::Open, 1, &mut body, offset);
    let payload = Payload { kind: Kind::Open, label, counter: 1, marks: Marks::new(1.0), body };
    testbed.downloader.borrow_context().send(path, &[], Duration::ZERO, payload);
    testbed.is_recording = true;
    label
}

fn send_empty_open(
    testbed: &mut Testbed,
    hit: (&AccessToken, &Path),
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
            true => send_empty_open(&mut testbed, (&first.0, &first.1), None),
            false => 7,
        };
        send_empty_open(&mut testbed, (&second.0, &second.1), Some(label));
        let own_label = send_empty_open(&mut testbed, (&second.0, &second.1), None);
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
    send_empty_open(&mut testbed, (&token, &path), None);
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
        send_empty_open(&mut testbed, (&token, &path), None);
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
            send_empty_open(&mut testbed, (&token, &path), None);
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
    let label = send_open(&mut testbed, (&token, &path), None, &Frame::Unknown(200));
    testbed.run_for(3.0);
    assert_eq!(list_answered_labels(&testbed), [label].into());
}
