//! Friends that report a false address of ours, to learn who dials it.

use std::net::SocketAddr;

use vesna_link::InterfaceAddress;

use crate::nat::carry_beacon;
use crate::network::{End, Network};
use crate::{CLEAN_LINE, assert_connected};

const FALSE_ADDRESS: ([u8; 4], u16) = ([198, 51, 100, 66], 666);

/// Returns node 0 with its friends. The first `liar_count` observe it at [`FALSE_ADDRESS`], and the
/// first one is its entry. The last friend is the one to be exposed.
fn create_star(liar_count: usize, friend_count: usize) -> (Network, [End; 2]) {
    let mut network = Network::new(1, &vec![CLEAN_LINE; friend_count + 1]);
    network.aliases = (1..=liar_count).map(|liar| (0, liar, FALSE_ADDRESS.into())).collect();
    let ends: Vec<_> = (1..=friend_count).map(|friend| network.add_friendship(0, friend)).collect();
    network.nodes[0].links.set_trusted_links(&[ends[0][0].link]);
    network.run_for(4.0);
    assert!(ends.iter().all(|ends| network.get_friend(ends[0]).is_up));
    (network, ends[friend_count - 1])
}

/// Breaks the link `ends`, and returns whether the friend then dials [`FALSE_ADDRESS`].
fn detect_false_dial(network: &mut Network, ends: [End; 2], has_beacon: bool) -> bool {
    let friend = ends[1].node;
    (network.cuts, network.capture) = (vec![(0, friend), (friend, 0)], Some(Vec::new()));
    network.run_for(20.0);
    if has_beacon {
        carry_beacon(network, ends[0], ends[1]);
        network.run_for(5.0);
    }
    let expected = (network.nodes[friend].socket.address, SocketAddr::from(FALSE_ADDRESS));
    network.capture.iter().flatten().any(|packet| (packet.source, packet.destination) == expected)
}

#[test]
fn a_connected_friend_is_told_no_address_that_only_others_observe() {
    for liar_count in 1..=4 {
        let (mut network, ends) = create_star(liar_count, liar_count + 1);
        assert!(!detect_false_dial(&mut network, ends, false), "{liar_count} liars");
    }
}

#[test]
fn a_beacon_has_no_address_that_half_of_the_connected_friends_contradict() {
    for liar_count in 1..=3 {
        let (mut network, ends) = create_star(liar_count, 2 * liar_count + 1);
        assert!(!detect_false_dial(&mut network, ends, true), "{liar_count} liars");
    }
}

#[test]
fn friends_that_have_met_on_a_local_network_keep_their_public_addresses() {
    let mut network = Network::new(1, &[CLEAN_LINE; 2]);
    let ends = network.add_friendship(0, 1);
    let move_node = |network: &mut Network, node: usize, ip: [u8; 4]| {
        network.nodes[node].socket.address.set_ip(ip.into());
        network.restart(node, 0);
    };
    // Neither keeps the address of the invite.
    for node in 0..2 {
        move_node(&mut network, node, [203, 0, 113, node as u8]);
        network.run_for(10.0);
    }
    (0..2).for_each(|node| move_node(&mut network, node, [192, 168, 1, node as u8]));
    let (now, local_address) = (network.now, network.nodes[1].socket.address);
    network.nodes[0].links.add_candidates(now, ends[0].link, &[local_address]);
    network.run_for(10.0);
    assert_connected(&mut network, ends);
    (0..2).for_each(|node| move_node(&mut network, node, [203, 0, 113, node as u8]));
    network.run_for(10.0);
    assert_connected(&mut network, ends);
}

#[test]
fn invite_made_while_a_vpn_is_down_omits_the_hidden_interface() {
    let (mut network, _) = create_star(0, 1);
    let hidden_address = SocketAddr::from(([203, 0, 113, 77], 4710));
    network.cuts = vec![(0, 1), (1, 0)];
    let interface = InterfaceAddress {
        interface_name: "eth0".into(),
        address: hidden_address,
        prefix_len: None,
    };
    network.nodes[0].links.set_interface_addresses(Some(vec![interface]));
    network.run_for(20.0);
    assert!(
        !network.nodes[0].links.list_invite_addresses().contains(&hidden_address),
        "an invite has an interface that carries no link"
    );
}

#[test]
fn a_friend_in_the_same_public_subnet_brings_no_address_into_a_beacon() {
    for (prefix_len, expected) in [(None, true), (Some(0), false)] {
        let (mut network, ends) = create_star(1, 2);
        let addresses = [network.nodes[0].socket.address, FALSE_ADDRESS.into()];
        let interfaces = addresses.map(|address| InterfaceAddress {
            interface_name: "eth0".into(),
            address,
            prefix_len,
        });
        // The friend must not learn the interface over its own link.
        network.cuts = vec![(0, 2), (2, 0)];
        network.nodes[0].links.set_interface_addresses(Some(interfaces.into()));
        assert_eq!(detect_false_dial(&mut network, ends, true), expected, "{prefix_len:?}");
    }
}

#[test]
#[should_panic(expected = "known issue: the invite has the hidden interface")]
fn known_issue_invite_made_before_a_vpn_is_first_up_has_the_hidden_interface() {
    let mut network = Network::new(1, &[CLEAN_LINE]);
    let address = SocketAddr::from(([203, 0, 113, 77], 4710));
    let interface = InterfaceAddress { interface_name: "eth0".into(), address, prefix_len: None };
    let links = &mut network.nodes[0].links;
    links.set_interface_addresses(Some(vec![interface]));
    assert!(
        !links.list_invite_addresses().contains(&address),
        "known issue: the invite has the hidden interface"
    );
}

#[test]
#[should_panic(expected = "known issue: a beacon has the address that the only entry reports")]
fn known_issue_entry_that_is_the_only_friend_online_chooses_the_address_in_a_beacon() {
    let (mut network, ends) = create_star(1, 2);
    assert!(
        !detect_false_dial(&mut network, ends, true),
        "known issue: a beacon has the address that the only entry reports"
    );
}
