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
