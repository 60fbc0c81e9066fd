//! What idle links cost on a metered line.

use crate::network::Network;
use crate::{CLEAN_LINE, assert_connected};

const FRIEND_COUNT: usize = 9;
const HOUR_S: f64 = 3600.0;

/// Returns the gigabytes that node 0 would use in 30 days, from its second idle hour.
fn measure_month(offline_count: usize, is_metered: bool) -> f64 {
    let mut network = Network::new(1, &[CLEAN_LINE; FRIEND_COUNT + 1]);
    network.nodes[0].links.set_metered(is_metered);
    (1..=FRIEND_COUNT).for_each(|friend| _ = network.add_friendship(0, friend));
    network.run_for(10.0);
    network.nodes[1..=offline_count].iter_mut().for_each(|node| node.is_running = false);
    let [start_bytes, end_bytes] = [(); 2].map(|()| {
        network.run_for(HOUR_S);
        let stats = network.nodes[0].links.get_stats();
        stats.sent_bytes + stats.received_bytes
    });
    (end_bytes - start_bytes) as f64 * 24.0 * 30.0 / 1e9
}

#[test]
fn idle_links_use_under_a_gigabyte_a_month() {
    for offline_count in [0, 3, 8] {
        let [usual, metered] =
            [false, true].map(|is_metered| measure_month(offline_count, is_metered));
        println!("{offline_count} offline: {usual:.2} GB a month, or {metered:.2} GB if metered");
        assert!(metered < 1.0, "{metered} GB with {offline_count} friends offline");
    }
}

#[test]
fn two_metered_friends_behind_nats_reconnect_within_5_minutes() {
    for offline_s in [HOUR_S, HOUR_S + 100.0, HOUR_S + 200.0] {
        let mut network = Network::new(2, &[CLEAN_LINE; 2]);
        network.nodes.iter_mut().for_each(|node| node.nat_mappings = Some(Vec::new()));
        network.nodes[0].links.set_metered(true);
        let ends = network.add_friendship(0, 1);
        network.run_for(10.0);
        network.nodes[1].is_running = false;
        network.run_for(offline_s);
        // The emulated NATs do not expire their mappings by themselves.
        network.nodes.iter_mut().for_each(|node| node.nat_mappings = Some(Vec::new()));
        network.nodes[1].is_running = true;
        network.restart(1, 0);
        network.nodes[1].links.set_metered(true);
        network.run_for(300.0);
        assert_connected(&mut network, ends);
    }
}

#[test]
fn friends_rarely_dial_a_node_whose_quota_is_used_up_and_reconnect_afterwards() {
    let mut network = Network::new(3, &[CLEAN_LINE; FRIEND_COUNT + 1]);
    let ends = Vec::from_iter((1..=FRIEND_COUNT).map(|friend| network.add_friendship(0, friend)));
    network.nodes[1].nat_mappings = Some(Vec::new());
    network.run_for(10.0);
    let (now, node) = (network.now, &mut network.nodes[0]);
    node.links.set_over_quota(true);
    ends.iter().for_each(|ends| node.links.remove_friend(now, ends[0].link));
    network.run_for(10.0);
    (1..=FRIEND_COUNT / 2).for_each(|friend| network.restart(friend, 0));
    network.capture = Some(Vec::new());
    network.run_for(HOUR_S);
    let len: usize = network.capture.take().unwrap().iter().map(|one| one.contents.len()).sum();
    let month_gb = len as f64 * 24.0 * 30.0 / 1e9;
    assert!(month_gb < 0.25, "{month_gb} GB a month");

    network.nodes[1].nat_mappings = Some(Vec::new());
    network.restart(0, 0);
    network.run_for(3.0);
    assert_connected(&mut network, ends[1]);
    network.run_for(280.0);
    assert_connected(&mut network, ends[0]);
}
