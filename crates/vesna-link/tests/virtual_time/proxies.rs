//! A friend sends nothing to the address of a node with a proxy, once anything can have told it.

use std::net::SocketAddr;

use vesna_link::{Credentials, OfflineReason, Proxy};

use crate::nat::carry_beacon;
use crate::network::{End, Network};
use crate::{CLEAN_LINE, assert_connected, connect_pair};

/// Sets a proxy that never connects.
#[derive(Clone, Copy, Debug)]
enum Command {
    NodeProxy,
    NodePassword,
    FriendProxy,
    FriendPassword,
}

const COMMANDS: [Command; 4] =
    [Command::NodeProxy, Command::NodePassword, Command::FriendProxy, Command::FriendPassword];

fn run_command(network: &mut Network, end: End, command: Command) {
    let proxy = Proxy::from(SocketAddr::from(([127, 0, 0, 1], 1080)));
    let with_password = Proxy { credentials: Credentials::new("user", "secret"), ..proxy.clone() };
    let (links, now) = (&mut network.nodes[end.node].links, network.now);
    match command {
        Command::NodeProxy => links.set_proxy(now, Some(proxy)),
        Command::NodePassword => links.set_proxy(now, Some(with_password)),
        Command::FriendProxy => links.set_friend_proxy(now, end.link, Some(proxy)),
        Command::FriendPassword => links.set_friend_proxy(now, end.link, Some(with_password)),
    }
}

fn connect_advertising_pair() -> (Network, [End; 2]) {
    let (mut network, ends) = connect_pair(1, CLEAN_LINE);
    let node = &mut network.nodes[0];
    node.links.set_local_addresses(vec![node.socket.address]);
    (network, ends)
}

#[track_caller]
fn assert_no_direct_dial(network: &mut Network, friend: End, commands: &[Command]) {
    network.run_for(1.0);
    network.capture = Some(Vec::new());
    network.run_for(90.0);
    assert_eq!(network.capture.take().unwrap().len(), 0, "{commands:?}");
    assert_eq!(network.get_offline_reason(friend), Some(OfflineReason::FriendHasProxy));
}

#[test]
fn last_packet_is_sent_after_any_two_commands_in_one_iteration() {
    for commands in COMMANDS.into_iter().flat_map(|first| COMMANDS.map(|second| [first, second])) {
        let (mut network, ends) = connect_advertising_pair();
        commands.iter().for_each(|&command| run_command(&mut network, ends[0], command));
        assert_no_direct_dial(&mut network, ends[1], &commands);
    }
}

#[test]
fn beacon_of_a_node_with_a_proxy_has_no_advertised_address() {
    for command in COMMANDS {
        let (mut network, ends) = connect_advertising_pair();
        run_command(&mut network, ends[0], command);
        network.run_for(1.0);
        carry_beacon(&mut network, ends[0], ends[1]);
        assert_no_direct_dial(&mut network, ends[1], &[command]);
    }
}

#[test]
fn beacon_stops_the_dials_of_a_friend_that_missed_the_last_packet() {
    for command in COMMANDS {
        let (mut network, ends) = connect_advertising_pair();
        network.cuts = vec![(0, 1)];
        run_command(&mut network, ends[0], command);
        network.run_for(30.0);
        network.cuts.clear();
        carry_beacon(&mut network, ends[0], ends[1]);
        assert_no_direct_dial(&mut network, ends[1], &[command]);
        network.restart(1, 0);
        assert_no_direct_dial(&mut network, ends[1], &[command]);

        network.nodes[0].links.set_proxy(network.now, None);
        network.nodes[0].links.set_friend_proxy(network.now, ends[0].link, None);
        network.run_for(4.0);
        assert_connected(&mut network, ends);
    }
}

/// The friend has had no input by which it could know of the proxy.
#[test]
#[should_panic(expected = "known issue: the friend dials directly")]
fn known_issue_friend_that_was_offline_dials_directly_until_a_beacon() {
    let (mut network, ends) = connect_advertising_pair();
    network.nodes[1].is_running = false;
    run_command(&mut network, ends[0], Command::NodeProxy);
    network.run_for(30.0);
    network.restart(1, 0);
    network.capture = Some(Vec::new());
    network.run_for(5.0);
    assert!(network.capture.unwrap().is_empty(), "known issue: the friend dials directly");
}
