//! Lines that a provider has throttled for all protocols.

use std::sync::MutexGuard;
use std::time::Duration;

use vesna_link::Transport::{Tcp, Udp};
use vesna_proto::Lane;
use vesna_proto::wire::Channel;

use crate::network::pipe::Pipe;
use crate::network::{End, Line, Network};
use crate::{CLEAN_LINE, assert_connected};

const STEP_S: f64 = 0.05;

/// Returns the direction from node 0 of each TCP connection.
fn iter_pipes(network: &Network) -> impl Iterator<Item = MutexGuard<'_, Pipe>> {
    (network.tcp_connections.iter())
        .map(|connection| connection.pipes[usize::from(connection.dialer != 0)].lock().unwrap())
}

fn count_tcp_bytes(network: &Network) -> usize {
    iter_pipes(network).map(|pipe| pipe.count_delivered_bytes()).sum()
}

/// Returns a link on which node 0 sends bulk through a policer of `udp_rate` bytes per second.
/// Node 0 is the inviter if `is_inviter` is set, and its friend is behind a NAT if `has_nat` is.
fn start_policed_transfer(udp_rate: f64, is_inviter: bool, has_nat: bool) -> (Network, [End; 2]) {
    let mut network = Network::new(19, &[CLEAN_LINE; 2]);
    network.nodes.iter_mut().for_each(|node| node.socket.has_tcp = true);
    network.nodes[1].nat_mappings = has_nat.then(Vec::new);
    let mut ends = network.add_friendship(usize::from(!is_inviter), usize::from(is_inviter));
    ends.sort_by_key(|end| end.node);
    network.run_for(3.0);
    network.policed_rate = Some(udp_rate);
    network.get_friend(ends[0]).bulk_count = 2000;
    (network, ends)
}

/// Lets `duration_s` pass, in which node 0's TCP passes a token bucket of `rate` and one second.
fn run_with_policed_tcp(network: &mut Network, rate: f64, duration_s: f64) {
    run_with_tcp_bucket(network, (rate, rate), duration_s);
}

fn run_with_tcp_bucket(network: &mut Network, (rate, bucket_len): (f64, f64), duration_s: f64) {
    let mut balance = bucket_len;
    for _ in 0..(duration_s / STEP_S) as usize {
        let start_len = count_tcp_bytes(network);
        network.run_for(STEP_S);
        balance = (balance + rate * STEP_S).min(bucket_len);
        balance -= (count_tcp_bytes(network) - start_len) as f64;
        iter_pipes(network).for_each(|mut pipe| pipe.read_budget = Some(balance as usize));
    }
}

#[test]
fn trial_of_tcp_does_not_interrupt_a_policed_link() {
    let rates = [8e3, 16e3, 32e3, 64e3];
    let list_buckets = |rate| [rate, 64e3, 100e3, 128e3].map(|bucket_len| (rate, bucket_len));
    for bucket @ (udp_rate, _) in rates.into_iter().flat_map(list_buckets) {
        for (is_inviter, has_nat) in [(true, true), (true, false), (false, true), (false, false)] {
            let case = format!("{bucket:?}, is_inviter {is_inviter}, has_nat {has_nat}");
            let (mut network, ends) = start_policed_transfer(udp_rate, is_inviter, has_nat);
            run_with_tcp_bucket(&mut network, bucket, 240.0);
            let received_len = network.get_friend(ends[1]).received_bulk_len as f64;
            assert!(received_len > 0.8 * 240.0 * udp_rate, "{received_len} bytes at {case}");
            // Both ends may dial for each of the two trials.
            let connection_count = network.tcp_connections.len();
            assert!((2..=6).contains(&connection_count), "{connection_count} dials at {case}");
            for end in ends {
                let status = network.nodes[end.node].links.get_status(end.link).unwrap();
                assert_eq!((status.transport, status.is_filtered), (Some(Udp), false), "{case}");
                assert_eq!(network.get_friend(end).up_count, 1, "{case}");
            }
        }
    }
}

#[test]
fn throttled_friend_stops_dialing_after_a_failed_trial() {
    for is_inviter in [true, false] {
        let (mut network, ends) = start_policed_transfer(16e3, is_inviter, false);
        network.nodes[1].line = Line { up_mbit: 0.128, buffer_ms: 1000.0, ..CLEAN_LINE };
        network.get_friend(ends[1]).bulk_count = 2000;
        run_with_policed_tcp(&mut network, 16e3, 110.0);
        let connection_count = network.tcp_connections.len();
        assert!(
            (1..=3).contains(&connection_count),
            "{connection_count} dials, is_inviter {is_inviter}"
        );
        assert_eq!(network.get_friend(ends[0]).up_count, 1);
    }
}

#[test]
fn link_moves_to_tcp_that_is_three_times_as_fast() {
    for (udp_rate, is_inviter) in [(16e3, true), (16e3, false), (50e3, true), (50e3, false)] {
        let (mut network, ends) = start_policed_transfer(udp_rate, is_inviter, false);
        let has_moved = (0..50).any(|_| {
            run_with_policed_tcp(&mut network, 3.0 * udp_rate, 4.0);
            network.nodes[0].links.get_status(ends[0].link).unwrap().transport == Some(Tcp)
        });
        assert!(has_moved, "{udp_rate} B/s, is_inviter {is_inviter}");
        network.get_friend(ends[0]).bulk_count = 100;
        iter_pipes(&network).for_each(|mut pipe| pipe.read_budget = None);
        network.run_for(60.0);
        assert_eq!(
            network.get_friend(ends[0]).up_count,
            2,
            "{udp_rate} B/s, is_inviter {is_inviter}"
        );
    }
}

#[test]
fn line_of_64_kbit_is_not_overloaded() {
    // The seed, the slow node, its rate in kbit/s and its buffer in milliseconds.
    let cases = [
        (20, 0, 64.0, 1000.0),
        (21, 0, 64.0, 400.0),
        (22, 0, 64.0, 3000.0),
        (23, 0, 96.0, 1000.0),
        (24, 0, 48.0, 1000.0),
        (25, 1, 64.0, 1000.0),
    ];
    for case @ (seed, slow_node, kbit, buffer_ms) in cases {
        let mut lines = [CLEAN_LINE; 2];
        lines[slow_node] = Line::new([kbit / 1e3, kbit / 1e3, 30.0, 0.0, 0.0, buffer_ms]);
        let mut network = Network::new(seed, &lines);
        let ends = network.add_friendship(0, 1);
        network.run_for(if kbit < 64.0 { 10.0 } else { 3.0 });
        assert_connected(&mut network, ends);
        network.get_friend(ends[0]).bulk_count = 1000;
        let start_bytes = network.nodes[0].links.get_stats().sent_bytes;
        network.run_for(90.0);
        let sent_bytes = network.nodes[0].links.get_stats().sent_bytes - start_bytes;
        assert!(sent_bytes as f64 <= 91.0 * 125.0 * kbit, "{sent_bytes} bytes sent in {case:?}");
        let received_len = network.get_friend(ends[1]).received_bulk_len as f64;
        assert!(received_len > 0.75 * 90.0 * 125.0 * kbit, "{received_len} bytes in {case:?}");
    }
}

#[test]
fn new_link_does_not_take_a_policers_burst_for_its_rate() {
    for seed in 0..4 {
        let mut network = Network::new(seed, &[Line::FAST_FIBER; 2]);
        network.policed_rate = Some(16e3);
        let ends = network.add_friendship(0, 1);
        network.run_for(1.0);
        network.get_friend(ends[0]).bulk_count = 1000;
        network.run_for(10.0);
        let sent_bytes = network.nodes[0].links.get_stats().sent_bytes;
        assert!(sent_bytes < 600_000, "{sent_bytes} bytes sent with seed {seed}");
        let received_len = network.get_friend(ends[1]).received_bulk_len;
        assert!(received_len >= 100_000, "{received_len} bytes received with seed {seed}");
    }
}

#[test]
fn cut_to_64_kbit_does_not_stall_a_running_transfer() {
    let mut network = Network::new(27, &[Line { up_mbit: 8.0, ..CLEAN_LINE }, CLEAN_LINE]);
    let ends = network.add_friendship(0, 1);
    network.get_friend(ends[0]).bulk_count = u64::MAX;
    network.run_for(5.0);
    network.nodes[0].line = Line::new([0.064, 0.064, 15.0, 0.0, 0.0, 1000.0]);
    network.run_for(2.0);
    network.get_friend(ends[0]).bulk_count = 0;
    network.get_friend(ends[0]).outbox.push_back((Lane::Bulk, vec![0; 100]));
    // A circuit breaks after this long without a chunk.
    network.run_for(12.0);
    assert_eq!(network.get_friend(ends[1]).up_count, 1);
    let message_count = network.get_friend(ends[1]).inbox.len();
    assert_eq!(message_count, 1, "new bulk waits for the repair of a whole window");
}

#[test]
fn cut_to_64_kbit_neither_loses_a_message_of_a_deposit_nor_floods_the_line() {
    for seed in 27..33 {
        let mut network = Network::new(seed, &[Line { up_mbit: 8.0, ..CLEAN_LINE }, CLEAN_LINE]);
        let ends = network.add_friendship(0, 1);
        network.run_for(3.0);
        let mut message = vec![0; 17_000];
        Channel::Deposit.write(&mut message);
        network.get_friend(ends[0]).outbox = vec![(Lane::Bulk, message); 100].into();
        network.run_for(1.0);
        network.nodes[0].line = Line::new([0.064, 0.064, 15.0, 0.0, 0.0, 1000.0]);
        network.run_for(4.0);
        let start_bytes = network.nodes[0].links.get_stats().sent_bytes;
        network.run_for(60.0);
        let sent_bytes = network.nodes[0].links.get_stats().sent_bytes - start_bytes;
        assert!(sent_bytes < 75 * 8000, "{sent_bytes} bytes sent with seed {seed}");
        network.run_for(140.0);
        assert_eq!(network.get_friend(ends[1]).up_count, 1);
        assert_eq!(network.get_friend(ends[1]).inbox.len(), 100);
    }
}

#[test]
fn long_round_trip_is_reported() {
    let line = Line { delay_ms: 300.0, ..CLEAN_LINE };
    let mut network = Network::new(26, &[line; 2]);
    let ends = network.add_friendship(0, 1);
    network.run_for(15.0);
    for end in ends {
        let round_trip = network.get_friend(end).round_trip;
        let expected = Duration::from_millis(1100)..Duration::from_millis(1500);
        assert!(expected.contains(&round_trip), "{round_trip:?}");
    }
}

#[test]
fn line_regains_its_rate_soon_after_its_shaper_is_lifted() {
    for (seed, kbit, recovery_s) in
        [(0, 128.0, 8.0), (1, 128.0, 8.0), (2, 64.0, 16.0), (3, 170.0, 8.0)]
    {
        let line = Line::new([kbit / 1e3, kbit / 1e3, 12.0, 0.0, 0.0, 1000.0]);
        let mut network =
            Network::new(seed, &[line, Line { delay_ms: 12.0, jitter_ms: 0.0, ..CLEAN_LINE }]);
        let ends = network.add_friendship(0, 1);
        network.run_for(8.0);
        network.get_friend(ends[0]).bulk_count = u64::MAX;
        network.run_for(25.0);
        network.nodes[0].line = Line { up_mbit: 4.0, down_mbit: 4.0, buffer_ms: 100.0, ..line };
        network.run_for(recovery_s);
        network.get_friend(ends[1]).received_bulk_len = 0;
        network.run_for(4.0);
        let received_len = network.get_friend(ends[1]).received_bulk_len;
        assert!(received_len > 1_600_000, "{received_len} bytes after {kbit} kbit/s, seed {seed}");
    }
}

#[test]
fn udp_that_is_policed_to_500_kbit_moves_to_tcp_once_and_stays() {
    for (delay_ms, loss_percent) in [(50.0, 1.0), (12.0, 0.0)] {
        for seed in 0..12 {
            let line = Line::new([3.0, 3.0, delay_ms, 0.0, loss_percent, 200.0]);
            let mut network = Network::new(seed, &[line, Line { delay_ms, ..CLEAN_LINE }]);
            network.nodes.iter_mut().for_each(|node| node.socket.has_tcp = true);
            network.policed_rate = Some(62.5e3);
            let inviter = seed as usize % 2;
            let end = network.add_friendship(inviter, 1 - inviter)[inviter];
            network.run_for(6.0);
            network.get_friend(end).bulk_count = u64::MAX;
            let case = format!("seed {seed}, delay_ms {delay_ms}");
            let has_moved = (0..60).any(|_| {
                network.run_for(1.0);
                network.nodes[0].links.get_status(end.link).unwrap().transport == Some(Tcp)
            });
            assert!(has_moved, "{case}");
            network.get_friend(end).bulk_count = 100;
            network.run_for(5.0);
            assert_eq!(network.get_friend(end).up_count, 2, "{case}");
        }
    }
}

#[test]
fn passed_trial_keeps_the_link_on_tcp_although_udp_has_seemed_free_meanwhile() {
    for is_inviter in [true, false] {
        let (mut network, ends) = start_policed_transfer(62.5e3, is_inviter, false);
        let has_dialed = (0..1200).any(|_| {
            network.run_for(STEP_S);
            !network.tcp_connections.is_empty()
        });
        assert!(has_dialed, "is_inviter {is_inviter}");
        // The trial then lasts for several windows in which UDP loses nothing.
        network.get_friend(ends[0]).bulk_count = 0;
        network.policed_rate = None;
        run_with_tcp_bucket(&mut network, (130e3, 20e3), 30.0);
        for end in ends {
            let transport = network.nodes[end.node].links.get_status(end.link).unwrap().transport;
            let up_count = network.get_friend(end).up_count;
            assert_eq!((transport, up_count), (Some(Tcp), 2), "is_inviter {is_inviter}");
        }
    }
}
