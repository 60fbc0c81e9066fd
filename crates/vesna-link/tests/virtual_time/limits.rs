//! Dials under the owner's upload limit.

use std::time::Duration;

use vesna_link::{Friend, RateLimits};

use crate::network::{End, Network};
use crate::{CLEAN_LINE, assert_connected};

const FRIEND_COUNT: usize = 9;

/// Returns node 0 with a limit of `limit_kbit`, and friends that have three addresses each.
fn create_star(limit_kbit: u64) -> (Network, Vec<[End; 2]>) {
    let mut network = Network::new(1, &[CLEAN_LINE; FRIEND_COUNT + 1]);
    let limits = RateLimits { upload_bits_per_s: Some(limit_kbit * 1000), ..Default::default() };
    network.nodes[0].links.set_rate_limits(limits);
    let add_friendship = |friend: usize| {
        let [own, other] = [0, friend].map(|index| {
            let node = &network.nodes[index];
            let (ip, port) = (node.socket.address.ip(), node.socket.address.port());
            let addresses = (port..port + 3).map(|port| std::net::SocketAddr::new(ip, port).into());
            (node.identity.get_fingerprint(), addresses.collect())
        });
        let records = Friend::create_pair(own, other, &mut network.rng);
        [network.add_friend(0, records.0), network.add_friend(friend, records.1)]
    };
    let ends = (1..=FRIEND_COUNT).map(add_friendship).collect();
    (network, ends)
}

#[test]
fn handshakes_keep_the_upload_limit_and_leave_room_for_searches() {
    for (limit_kbit, is_one_way) in [(32, false), (64, false), (256, false), (64, true)] {
        let (mut network, ends) = create_star(limit_kbit);
        for friend in 2..=FRIEND_COUNT {
            network.nodes[friend].is_running = is_one_way;
            network.cuts.push((0, friend));
        }
        network.nodes[0].search_len = 20;
        network.run_for(30.0);
        let sent_kbit = network.nodes[0].links.get_stats().sent_bytes * 8 / 1000 / 30;
        assert!(sent_kbit <= limit_kbit, "{sent_kbit} kbit/s under a limit of {limit_kbit}");
        let delays = &network.get_friend(ends[0][1]).search_delays;
        assert!(delays.len() > 200, "{} searches at {limit_kbit} kbit/s", delays.len());
        assert!(delays.iter().all(|&delay| delay < Duration::from_secs(1)));
    }
}

#[test]
fn every_friend_is_dialed_in_turn_under_the_lowest_limit() {
    let (mut network, ends) = create_star(32);
    network.nodes[1..].iter_mut().for_each(|node| node.is_running = false);
    network.capture = Some(Vec::new());
    network.run_for(30.0);
    let packets = network.capture.take().unwrap();
    for node in &network.nodes[1..] {
        assert!(packets.iter().any(|packet| packet.destination == node.socket.address));
    }
    (1..=FRIEND_COUNT).for_each(|friend| network.restart(friend, 0));
    network.run_for(60.0);
    ends.into_iter().for_each(|ends| assert_connected(&mut network, ends));
}
