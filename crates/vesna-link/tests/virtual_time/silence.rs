//! What someone sees who reads, replays or alters a link's packets.

use std::collections::HashMap;
use std::net::SocketAddr;

use rand::RngExt;

use crate::network::{Datagram, End, Network};
use crate::{CLEAN_LINE, assert_connected};

const STRANGER: ([u8; 4], u16) = ([198, 51, 100, 1], 999);

/// Returns the packets of a handshake, its trains and some bulk.
fn capture_session(seed: u64, seconds: f64) -> (Network, [End; 2], Vec<Datagram>) {
    let mut network = Network::new(seed, &[CLEAN_LINE; 2]);
    network.capture = Some(Vec::new());
    let ends = network.add_friendship(0, 1);
    network.get_friend(ends[0]).bulk_count = 20;
    network.run_for(seconds);
    let packets = network.capture.replace(Vec::new()).unwrap();
    (network, ends, packets)
}

/// Sends `packets` from a stranger's address, and asserts that nothing goes to that address.
#[track_caller]
pub(crate) fn assert_no_reply(network: &mut Network, packets: &[Datagram]) {
    let source = SocketAddr::from(STRANGER);
    packets.iter().for_each(|packet| network.inject(Datagram { source, ..packet.clone() }));
    network.run_for(10.0);
    let sent = network.capture.replace(Vec::new()).unwrap();
    assert!(sent.iter().all(|packet| packet.destination != source));
}

#[test]
fn no_bit_of_a_packet_is_predictable() {
    let (mut network, _, mut packets) = capture_session(1, 3.0);
    network.nodes.iter_mut().for_each(|node| node.search_len = 20);
    network.run_for(50.0);
    packets.extend(network.capture.unwrap());
    let handshakes: Vec<_> = (0..200).flat_map(|seed| capture_session(seed, 0.08).2).collect();
    for packets in [packets, handshakes] {
        assert!(packets.len() > 1500);
        for (offset, bit) in (0..28).flat_map(|offset| (0..8).map(move |bit| (offset, bit))) {
            let ends = packets.iter().map(|packet| {
                [packet.contents[offset], packet.contents[packet.contents.len() - 1 - offset]]
            });
            for side in 0..2 {
                let one_count = ends.clone().filter(|bytes| bytes[side] >> bit & 1 == 1).count();
                let share = one_count as f64 / packets.len() as f64;
                assert!((0.41..0.59).contains(&share), "offset {offset}, bit {bit}: {share}");
            }
        }
    }
}

#[test]
fn handshake_packets_have_no_typical_length() {
    let sessions: Vec<_> = (0..200).map(|seed| capture_session(seed, 0.08).2).collect();
    for index in 0..8 {
        let mut counts = HashMap::new();
        for packets in &sessions {
            *counts.entry(packets[index].contents.len()).or_insert(0) += 1;
        }
        assert!(counts.values().all(|&count| count <= 6), "packet {index}: {counts:?}");
    }
}

/// Returns the lengths of all datagrams that node 0 sends on a link that starts, carries bulk and
/// searches, and is idle.
fn capture_lengths(seed: u64) -> Vec<usize> {
    let (mut network, _, mut packets) = capture_session(seed, 3.0);
    for (search_len, seconds) in [(24, 1.0), (0, 60.0)] {
        network.nodes.iter_mut().for_each(|node| node.search_len = search_len);
        network.run_for(seconds);
    }
    packets.extend(network.capture.unwrap());
    packets.retain(|packet| packet.source == network.nodes[0].socket.address);
    packets.iter().map(|packet| packet.contents.len()).collect()
}

#[test]
fn no_length_is_typical_of_whole_connections() {
    const CONNECTION_COUNT: usize = 100;
    // For each length: the connections that have it, and those in which it is frequent.
    let mut totals = HashMap::<usize, (usize, usize)>::new();
    for lengths in (0..CONNECTION_COUNT as u64).map(capture_lengths) {
        let mut counts = HashMap::new();
        lengths.iter().for_each(|&len| *counts.entry(len).or_insert(0) += 1);
        for (len, count) in counts {
            let total = totals.entry(len).or_default();
            *total = (total.0 + 1, total.1 + usize::from(count > lengths.len() / 50));
        }
    }
    for (len, (any_count, frequent_count)) in totals {
        // Any long exchange has a packet of each short length, so only their frequency counts.
        assert!(len < 200 || any_count <= 15, "{len} bytes: in {any_count} connections");
        assert!(frequent_count <= 8, "{len} bytes: frequent in {frequent_count} connections");
    }
}

#[test]
fn replays_get_no_reply_and_change_nothing() {
    let (mut network, ends, packets) = capture_session(2, 3.0);
    assert_no_reply(&mut network, &packets);
    assert_connected(&mut network, ends);
    assert_eq!(ends.map(|end| network.get_friend(end).up_count), [1, 1]);
}

#[test]
fn replays_are_not_counted_as_traffic() {
    // At the three times, the link has a handshake, a running probe and an idle connection.
    for (seconds, is_restarted) in [(0.05, false), (0.2, false), (3.0, false), (3.0, true)] {
        let (mut network, _, mut packets) = capture_session(2, seconds);
        packets.retain(|packet| packet.source == network.nodes[0].socket.address);
        network.nodes[0].is_running = false;
        if is_restarted {
            network.restart(1, 0);
        }
        let mut count_bytes = |round_count| {
            for packet in packets.iter().cycle().take(round_count * packets.len()) {
                network.inject(packet.clone());
            }
            network.run_for(0.2);
            network.nodes[1].links.get_stats().received_bytes
        };
        // The first round delivers the packets that were under way.
        assert_eq!(count_bytes(1), count_bytes(3), "after {seconds} s");
    }
}

#[test]
fn replays_get_no_reply_after_a_restart_with_another_clock() {
    for (node, offset_hours) in [(0, -9), (0, 9), (1, -9), (1, 9)] {
        let (mut network, _, packets) = capture_session(3, 3.0);
        network.nodes[1 - node].is_running = false;
        network.restart(node, offset_hours);
        assert_no_reply(&mut network, &packets);
    }
}

#[test]
fn a_replay_during_the_handshake_gets_no_reply() {
    let (mut network, ends, packets) = capture_session(4, 0.04);
    let dials: Vec<_> = packets.into_iter().take(4).collect();
    assert_no_reply(&mut network, &dials);
    assert_connected(&mut network, ends);
}

#[test]
fn dials_that_never_arrived_are_void_after_a_connection() {
    let mut network = Network::new(5, &[CLEAN_LINE; 2]);
    let ends = network.add_friendship(0, 1);
    (network.cuts, network.capture) = (vec![(0, 1), (1, 0)], Some(Vec::new()));
    network.run_for(10.0);
    let packets = network.capture.replace(Vec::new()).unwrap();
    network.cuts.clear();
    network.run_for(5.0);
    assert_connected(&mut network, ends);
    assert_no_reply(&mut network, &packets);
}

#[test]
fn altered_packets_get_no_reply() {
    let (mut network, ends, mut packets) = capture_session(6, 3.0);
    // Packets that were never delivered are not duplicates, so only their tags protect them.
    network.cuts = vec![(0, 1)];
    network.get_friend(ends[0]).bulk_count = 20;
    network.run_for(0.3);
    network.cuts.clear();
    packets.extend(network.capture.replace(Vec::new()).unwrap());
    let rng = &mut network.rng;
    let mut alter = |packet: &Datagram| {
        let mut contents = packet.contents.clone();
        let index = rng.random_range(0..contents.len());
        match rng.random_range(0..3) {
            0 => contents.truncate(index),
            1 => drop(contents.drain(..=index)),
            _ => contents[index] ^= rng.random_range(1..=255),
        }
        Datagram { contents, ..packet.clone() }
    };
    let altered: Vec<_> = packets.iter().cycle().take(20_000).map(&mut alter).collect();
    assert_no_reply(&mut network, &altered);
    assert_eq!(network.get_friend(ends[1]).received_bulk_len, 40 * 17_000);
}
