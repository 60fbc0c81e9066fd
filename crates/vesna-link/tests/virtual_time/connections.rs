//! Delivery, link loss and reconnection.

use rand::RngExt;
use vesna_link::{Friend, Identity, OfflineReason};
use vesna_proto::{Lane, MAX_MESSAGE_LEN};

use crate::network::{End, Line, Network, Star};
use crate::{CLEAN_LINE, assert_connected, connect_pair};

#[test]
fn every_lane_delivers_through_loss_and_reordering() {
    let (mut network, ends) = connect_pair(1, Line::FAST_MOBILE);
    network.is_reordering = true;
    network.nodes.iter_mut().for_each(|node| node.line.loss_percent = 10.0);
    let rng = &mut network.rng;
    let mut expected: Vec<_> = (0..300)
        .map(|index| (Lane::ALL[index % 3], vec![index as u8; rng.random_range(0..6000)]))
        .collect();
    expected.extend([
        (Lane::Bulk, vec![1; MAX_MESSAGE_LEN]),
        (Lane::Bulk, Vec::new()),
        (Lane::Control, Vec::new()),
    ]);
    for end in ends {
        network.get_friend(end).outbox = expected.clone().into();
    }
    network.run_for(30.0);
    // The sort is stable, so it keeps the order of the lanes that have one.
    let get_key = |(lane, message): &(Lane, Vec<u8>)| {
        (*lane as u8, (*lane == Lane::Bulk).then(|| message.clone()))
    };
    expected.sort_by_key(get_key);
    for end in ends {
        let inbox = &mut network.get_friend(end).inbox;
        inbox.sort_by_key(get_key);
        assert!(*inbox == expected);
    }
}

#[test]
fn a_lost_packet_does_not_hold_up_later_bulk_messages() {
    let (mut network, ends) = connect_pair(13, CLEAN_LINE);
    for (cuts, message) in [(vec![(0, 1)], b"first"), (vec![], b"later")] {
        network.cuts = cuts;
        network.get_friend(ends[0]).outbox.push_back((Lane::Bulk, message.to_vec()));
        network.run_for(0.01);
    }
    network.run_for(1.0);
    assert_eq!(
        network.get_friend(ends[1]).inbox,
        [b"later", b"first"].map(|text| (Lane::Bulk, text.to_vec()))
    );
}

#[test]
fn simultaneous_dials_give_one_connection() {
    for seed in 0..40 {
        let line = Line { loss_percent: 5.0, ..Line::MOBILE };
        let mut network = Network::new(seed, &[line, Line::FIBER]);
        network.is_reordering = true;
        let ends = network.add_friendship(seed as usize % 2, 1 - seed as usize % 2);
        network.run_for(8.0);
        assert_connected(&mut network, ends);
        assert_eq!(ends.map(|end| network.get_friend(end).up_count), [1, 1], "seed {seed}");
    }
}

#[test]
fn an_idle_lossy_link_stays_up() {
    let (mut network, ends) = connect_pair(2, Line { loss_percent: 3.0, ..Line::MOBILE });
    network.run_for(3600.0);
    assert_eq!(ends.map(|end| network.get_friend(end).up_count), [1, 1]);
}

#[test]
fn a_cut_in_either_direction_is_reported_at_both_ends_and_heals() {
    for cuts in [vec![(0, 1)], vec![(1, 0)], vec![(0, 1), (1, 0)]] {
        let (mut network, ends) = connect_pair(3, CLEAN_LINE);
        network.cuts = cuts.clone();
        network.run_for(3.0);
        assert!(ends.iter().all(|&end| network.get_friend(end).is_up));
        network.run_for(2.2);
        assert!(ends.iter().all(|&end| !network.get_friend(end).is_up));
        network.run_for(20.0);
        for end in ends {
            let is_heard = cuts.iter().all(|&(_, receiver)| receiver != end.node);
            let expected = if is_heard { OfflineReason::OneWay } else { OfflineReason::NoReply };
            assert_eq!(network.get_offline_reason(end), Some(expected));
        }
        network.cuts.clear();
        network.run_for(5.0);
        assert_connected(&mut network, ends);
    }
}

#[test]
fn a_cut_of_a_dormant_link_is_reported_within_15_s_or_5_s_after_a_message() {
    for (step, has_message) in (0..10).flat_map(|step| [(step, false), (step, true)]) {
        let (mut network, ends) = connect_pair(15, CLEAN_LINE);
        network.run_for(30.0 + f64::from(step));
        network.cuts = vec![(0, 1), (1, 0)];
        for end in ends.into_iter().filter(|_| has_message) {
            network.get_friend(end).outbox.push_back((Lane::Control, Vec::new()));
        }
        network.run_for(if has_message { 5.1 } else { 14.1 });
        assert!(ends.iter().all(|&end| !network.get_friend(end).is_up), "step {step}");
    }
}

#[test]
fn an_idle_node_with_nine_friends_uses_under_1_gb_a_month() {
    let mut network = Network::new(16, &[Line::FAST_MOBILE; 10]);
    (1..10).for_each(|friend| _ = network.add_friendship(0, friend));
    let mut count_bytes = |seconds| {
        network.run_for(seconds);
        let stats = network.nodes[0].links.get_stats();
        assert_eq!(stats.down_count, 0);
        stats.sent_bytes + stats.received_bytes
    };
    let start_count = count_bytes(60.0);
    let monthly_bytes = (count_bytes(3600.0) - start_count) * 24 * 31;
    println!("{monthly_bytes} bytes a month, after {start_count} at the start");
    assert!(monthly_bytes < 1_000_000_000);
}

#[test]
fn without_receive_timestamps_busy_nodes_still_find_and_fill_an_uplink() {
    for seed in 0..4 {
        let line = Line::FAST_FIBER;
        let mut star = Star::new(seed, line, &[line; 3]);
        // Friends of their own make the center's friends busy enough to read once a tick.
        for (first, second) in [(1, 2), (2, 3), (3, 1)] {
            star.network.add_friendship(first, second);
        }
        star.network.nodes.iter_mut().for_each(|node| node.socket.has_arrival_times = false);
        star.network.run_for(3.0);
        star.network.restart(0, 0);
        star.network.run_for(3.0);
        let estimate = star.network.get_uplink_mbit(0);
        assert!((0.8..1.3).contains(&(estimate / line.up_mbit)), "seed {seed}: {estimate} Mbit/s");
        star.set_bulk(0, 3);
        let goodput: f64 = star.measure_goodput(1.0).iter().sum();
        assert!(goodput > 0.8 * line.up_mbit, "seed {seed}: {goodput} Mbit/s");
    }
}

#[test]
fn a_restarted_node_replaces_its_stale_connection_at_once() {
    for (node, offset_hours) in [(0, 0), (1, 0), (0, 7), (1, -7), (0, -7)] {
        let (mut network, ends) = connect_pair(4, CLEAN_LINE);
        let End { node: other, link } = ends[1 - node];
        let get_instance = |network: &Network| {
            network.nodes[other].links.get_status(link).unwrap().instance.unwrap()
        };
        let old_instance = get_instance(&network);
        network.restart(node, offset_hours);
        network.run_for(0.5);
        assert_ne!(get_instance(&network), old_instance);
        assert_eq!(ends.map(|end| network.get_friend(end).up_count), [2, 2]);
        assert_connected(&mut network, ends);
    }
}

#[test]
fn a_node_with_an_old_record_and_a_slow_clock_reconnects() {
    let mut network = Network::new(5, &[CLEAN_LINE; 2]);
    let ends = network.add_friendship(0, 1);
    let old_record = network.get_friend(ends[1]).record.clone();
    network.run_for(4.0);
    network.get_friend(ends[1]).record = old_record;
    network.restart(1, -7);
    network.run_for(7.0);
    assert_connected(&mut network, ends);
}

#[test]
fn a_paused_node_reconnects_once() {
    let (mut network, ends) = connect_pair(6, CLEAN_LINE);
    network.nodes[1].is_running = false;
    network.run_for(30.0);
    network.nodes[1].is_running = true;
    network.run_for(1.0);
    assert_connected(&mut network, ends);
    assert_eq!(ends.map(|end| network.get_friend(end).up_count), [2, 2]);
}

#[test]
fn a_shutdown_is_reported_at_once() {
    let (mut network, ends) = connect_pair(7, CLEAN_LINE);
    let node = &mut network.nodes[0];
    node.links.close(network.now, &mut node.socket);
    network.flush_socket(0);
    network.run_for(0.2);
    assert_eq!(network.get_offline_reason(ends[1]), Some(OfflineReason::Closed));
}

#[test]
fn a_rejected_message_costs_only_its_link() {
    let mut network = Network::new(8, &[CLEAN_LINE; 3]);
    let [bad, good] = [1, 2].map(|friend| network.add_friendship(0, friend));
    network.run_for(2.0);
    network.nodes[0].links.reject_message(network.now, bad[0].link);
    network.run_for(1.0);
    assert_eq!(bad.map(|end| network.get_offline_reason(end)), [Some(OfflineReason::Malformed); 2]);
    assert_connected(&mut network, good);
    network.run_for(4.0);
    assert_connected(&mut network, bad);
    assert_eq!(network.get_friend(good[0]).up_count, 1);
}

#[test]
fn an_offline_friend_costs_little_and_keeps_a_nat_open() {
    let (mut network, _) = connect_pair(14, CLEAN_LINE);
    network.nodes[1].is_running = false;
    network.run_for(600.0);
    for _ in 0..20 {
        let sent_bytes = network.nodes[0].links.get_stats().sent_bytes;
        network.run_for(21.0);
        let dial_bytes = network.nodes[0].links.get_stats().sent_bytes - sent_bytes;
        assert!((1200..5000).contains(&dial_bytes), "{dial_bytes} bytes");
    }
}

#[test]
fn a_removed_friend_stays_disconnected() {
    let (mut network, ends) = connect_pair(9, CLEAN_LINE);
    network.nodes[0].links.remove_friend(network.now, ends[0].link);
    network.run_for(90.0);
    assert_eq!(network.nodes[0].links.get_status(ends[0].link), None);
    assert_eq!(network.get_offline_reason(ends[1]), Some(OfflineReason::NoReply));
}

#[test]
fn the_secret_alone_does_not_make_a_friend() {
    for (honest, impostor) in [(0, 1), (1, 0)] {
        let mut network = Network::new(10, &[CLEAN_LINE; 2]);
        let ends = network.add_friendship(0, 1);
        network.nodes[impostor].identity = Identity::generate(&mut network.rng);
        network.restart(impostor, 0);
        network.run_for(10.0);
        assert_eq!(network.get_offline_reason(ends[honest]), Some(OfflineReason::WrongIdentity));
        assert_eq!(ends.map(|end| network.get_friend(end).up_count), [0, 0]);
    }
}

#[test]
fn a_friend_without_an_address_says_so() {
    let mut network = Network::new(11, &[CLEAN_LINE; 2]);
    let [first, second] =
        [0, 1].map(|node| (network.nodes[node].identity.get_fingerprint(), vec![]));
    let records = Friend::create_pair(first, second, &mut network.rng);
    let ends = [network.add_friend(0, records.0), network.add_friend(1, records.1)];
    network.run_for(5.0);
    assert_eq!(network.get_offline_reason(ends[0]), Some(OfflineReason::NoAddress));
    let address = network.nodes[1].socket.address;
    network.nodes[0].links.add_candidates(network.now, ends[0].link, &[address]);
    network.run_for(0.5);
    assert_connected(&mut network, ends);
}

#[test]
fn a_path_with_a_small_mtu_carries_bulk() {
    for is_small_at_start in [true, false] {
        let mut network = Network::new(12, &[CLEAN_LINE; 2]);
        let ends = network.add_friendship(0, 1);
        network.run_for(if is_small_at_start { 0.0 } else { 5.0 });
        network.max_datagram_len = 1232;
        network.get_friend(ends[0]).bulk_count = 200;
        network.run_for(20.0);
        assert_eq!(network.get_friend(ends[1]).received_bulk_len, 200 * 17_000);
    }
}

#[test]
fn a_path_below_the_minimum_mtu_of_quic_carries_every_lane() {
    let lengths = [1200, 1100, 900];
    for (max_datagram_len, lane) in
        lengths.into_iter().flat_map(|len| Lane::ALL.map(|lane| (len, lane)))
    {
        // One message that is just too long for the path, and a transfer.
        for (message_len, message_count) in [(max_datagram_len - 30, 1), (17_000, 60)] {
            let mut network = Network::new(12, &[CLEAN_LINE; 2]);
            let ends = network.add_friendship(0, 1);
            network.run_for(if message_count == 1 { 5.0 } else { 0.0 });
            network.max_datagram_len = max_datagram_len;
            let expected = vec![(lane, vec![7; message_len]); message_count];
            network.get_friend(ends[0]).outbox = expected.clone().into();
            network.run_for(40.0);
            let inbox = &network.get_friend(ends[1]).inbox;
            let count = inbox.len();
            assert!(
                *inbox == expected,
                "{max_datagram_len} bytes, {lane:?}: {count} of {message_count}"
            );
        }
    }
}

#[test]
fn a_path_below_the_minimum_mtu_keeps_its_link_and_its_rate() {
    for (seed, line) in (0..4).flat_map(|seed| [(seed, Line::FAST_FIBER), (seed, Line::ADSL)]) {
        let mut network = Network::new(seed, &[line; 2]);
        network.max_datagram_len = 1200;
        let ends = network.add_friendship(0, 1);
        network.run_for(4.0);
        // This needs half of the uplink for the 15 s, which include a test of long datagrams.
        let message_count = (line.up_mbit * 1e6 / 8.0 * 7.5) as usize / 17_000;
        network.get_friend(ends[0]).outbox =
            vec![(Lane::Bulk, vec![7; 17_000]); message_count].into();
        for _ in 0..150 {
            // The acknowledgments of short packets let QUIC declare the long ones lost.
            for end in ends {
                network.get_friend(end).outbox.push_front((Lane::Control, vec![1; 50]));
            }
            network.run_for(0.1);
        }
        assert_eq!(ends.map(|end| network.get_friend(end).up_count), [1, 1], "seed {seed}");
        let inbox = &network.get_friend(ends[1]).inbox;
        let count = inbox.iter().filter(|(lane, _)| *lane == Lane::Bulk).count();
        assert_eq!(count, message_count, "seed {seed}, {} Mbit/s", line.up_mbit);
    }
}

#[test]
fn a_measured_path_below_the_minimum_mtu_is_not_probed_again() {
    let mut network = Network::new(0, &[Line::FAST_FIBER; 2]);
    network.max_datagram_len = 1200;
    let ends = network.add_friendship(0, 1);
    network.run_for(8.0);
    let start_bytes = network.nodes[0].links.get_stats().sent_bytes;
    network.get_friend(ends[0]).outbox.push_back((Lane::Bulk, vec![7; 17_000]));
    network.run_for(5.0);
    assert_eq!(network.get_friend(ends[1]).inbox.len(), 1);
    let sent_bytes = network.nodes[0].links.get_stats().sent_bytes - start_bytes;
    assert!(sent_bytes < 4 * 17_000, "{sent_bytes} bytes");
}

#[test]
fn a_restored_record_is_answered_whatever_the_clocks_have_said() {
    for (earlier_hours, restored_hours) in [(0, -24 * 365), (24 * 365, 0)] {
        let (mut network, ends) = connect_pair(15, CLEAN_LINE);
        let mut backup = network.get_friend(ends[1]).record.clone();
        network.restart(1, earlier_hours);
        network.run_for(60.0);
        backup.skip_used_serials();
        network.get_friend(ends[1]).record = backup;
        network.nodes[1].socket.address.set_port(1);
        network.restart(1, restored_hours);
        network.run_for(1.0);
        assert_connected(&mut network, ends);
    }
}

#[test]
fn handshake_passes_a_small_mtu_within_two_dials() {
    for seed in 0..40 {
        let (mut network, ends) = connect_pair(seed, CLEAN_LINE);
        network.nodes[1].is_running = false;
        network.run_for(300.0);
        network.max_datagram_len = 900;
        network.restart(1, 0);
        network.run_for(8.0);
        assert_connected(&mut network, ends);
    }
}

#[test]
#[should_panic(expected = "known issue: a friend's record has the time of its last connection")]
fn known_issue_record_of_a_friend_has_the_time_of_its_last_connection() {
    let unix_time = std::time::UNIX_EPOCH.elapsed().unwrap();
    let (mut network, ends) = connect_pair(8, CLEAN_LINE);
    network.nodes[1].is_running = false;
    network.run_for(3600.0);
    let text = serde_json::to_string(&network.get_friend(ends[0]).record).unwrap();
    let numbers = text.split([':', ',', '}']).filter_map(|field| field.parse::<u64>().ok());
    let mut times_s = numbers.map(|serial| serial % (1 << 53) / 1_000_000);
    assert!(
        times_s.all(|time_s| time_s.abs_diff(unix_time.as_secs()) > 600),
        "known issue: a friend's record has the time of its last connection"
    );
}
