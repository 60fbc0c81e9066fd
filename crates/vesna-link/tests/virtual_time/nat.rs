//! Hole punching, address changes and beacons.

use std::net::SocketAddr;

use vesna_link::OfflineReason;
use vesna_proto::BEACON_LEN;

use crate::network::{End, Network};
use crate::{CLEAN_LINE, assert_connected, connect_pair};

fn move_node(network: &mut Network, node: usize) -> SocketAddr {
    let address = SocketAddr::from(([203, 0, 113, node as u8], 50_000));
    network.nodes[node].socket.address = address;
    network.nodes[node].nat_mappings.iter_mut().for_each(Vec::clear);
    address
}

/// Carries a beacon as the flood does, which clears one bit.
pub(crate) fn carry_beacon(network: &mut Network, from: End, to: End) {
    let mut beacon = network.nodes[from.node].links.seal_beacon(network.now, from.link).unwrap();
    beacon[31] &= 0x7f;
    let links = &mut network.nodes[to.node].links;
    assert_eq!(links.handle_beacon(network.now, &beacon), Some(to.link));
    assert_eq!(links.handle_beacon(network.now, &beacon), None);
}

#[test]
fn two_friends_behind_nats_punch_through() {
    let mut network = Network::new(1, &[CLEAN_LINE; 2]);
    network.nodes.iter_mut().for_each(|node| node.nat_mappings = Some(Vec::new()));
    let ends = network.add_friendship(0, 1);
    network.run_for(1.0);
    assert_connected(&mut network, ends);
}

#[test]
fn a_connection_follows_an_address_change_and_stores_it() {
    let (mut network, ends) = connect_pair(2, CLEAN_LINE);
    network.nodes[1].links.set_trusted_links(&[ends[1].link]);
    let address = move_node(&mut network, 1);
    assert_connected(&mut network, ends);
    assert_eq!(network.nodes[0].links.get_status(ends[0].link).unwrap().address, Some(address));
    assert_eq!(network.nodes[1].links.get_own_addresses(), [address]);
    network.restart(0, 0);
    network.run_for(0.5);
    assert_connected(&mut network, ends);
}

#[test]
fn a_beacon_reconnects_friends_behind_nats_after_a_move() {
    let mut network = Network::new(3, &[CLEAN_LINE; 3]);
    let ends = network.add_friendship(0, 1);
    for node in 0..2 {
        network.nodes[node].nat_mappings = Some(Vec::new());
        let [end, _] = network.add_friendship(node, 2);
        network.nodes[node].links.set_trusted_links(&[end.link]);
    }
    network.run_for(2.0);
    move_node(&mut network, 0);
    network.run_for(600.0);
    assert_eq!(network.get_offline_reason(ends[1]), Some(OfflineReason::NoReply));
    carry_beacon(&mut network, ends[0], ends[1]);
    network.run_for(1.0);
    assert_connected(&mut network, ends);
}

#[test]
fn beacons_are_unlinkable_tamper_proof_and_not_replayable_after_a_restart() {
    let mut network = Network::new(4, &[CLEAN_LINE; 2]);
    let ends = network.add_friendship(0, 1);
    network.cuts = vec![(0, 1), (1, 0)];
    let mut seal = || network.nodes[0].links.seal_beacon(network.now, ends[0].link).unwrap();
    let beacons: Vec<_> = (0..2000).map(|_| seal()).collect();
    for (index, bit) in (0..BEACON_LEN).flat_map(|index| (0..8).map(move |bit| (index, bit))) {
        let one_count = beacons.iter().filter(|beacon| beacon[index] >> bit & 1 == 1).count();
        assert!((850..1150).contains(&one_count), "byte {index}, bit {bit}: {one_count}");
        let mut altered = beacons[0];
        altered[index] ^= 1 << bit;
        assert!(
            index == 31 || network.nodes[1].links.handle_beacon(network.now, &altered).is_none()
        );
    }
    assert_eq!(network.nodes[0].links.handle_beacon(network.now, &beacons[0]), None);
    assert!(network.nodes[1].links.handle_beacon(network.now, &beacons[0]).is_some());
    network.run_for(1.0);
    network.restart(1, 0);
    assert_eq!(network.nodes[1].links.handle_beacon(network.now, &beacons[0]), None);
}
