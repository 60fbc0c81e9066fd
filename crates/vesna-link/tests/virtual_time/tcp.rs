//! The fallback to TCP and the return to UDP. `Network::cuts` drops only UDP.

use std::io::Write;
use std::net::SocketAddr;
use std::time::Duration;

use vesna_link::Transport::{self, Tcp, Udp};
use vesna_link::{Friend, OfflineReason, RateLimits};
use vesna_proto::Lane;

use crate::network::pipe::PipeEnd;
use crate::network::{End, Line, Network, Star, TcpConnection};
use crate::{CLEAN_LINE, assert_connected};

const BOTH_WAYS: [(usize, usize); 2] = [(0, 1), (1, 0)];

/// The seconds that a link takes to open its twelve connections for bulk.
const RAMP_DURATION_S: f64 = 6.0;

fn create_network(seed: u64, cuts: &[(usize, usize)]) -> Network {
    let mut network = Network::new(seed, &[CLEAN_LINE; 2]);
    for node in &mut network.nodes {
        node.socket.has_tcp = true;
        // The pipes have no rate of their own.
        node.links.set_rate_limits(RateLimits {
            upload_bits_per_s: Some(10_000_000),
            download_bits_per_s: None,
        });
    }
    network.cuts = cuts.to_vec();
    network
}

fn connect_pair(seed: u64, cuts: &[(usize, usize)]) -> (Network, [End; 2]) {
    let mut network = create_network(seed, cuts);
    let ends = network.add_friendship(0, 1);
    network.run_for(3.0);
    (network, ends)
}

fn get_transport(network: &Network, end: End) -> Option<Transport> {
    network.nodes[end.node].links.get_status(end.link).unwrap().transport
}

#[track_caller]
fn assert_transport(network: &mut Network, ends: [End; 2], expected: Transport, up_count: usize) {
    assert_connected(network, ends);
    for end in ends {
        assert_eq!(get_transport(network, end), Some(expected));
        assert_eq!(network.get_friend(end).up_count, up_count);
    }
}

fn list_open_connections(network: &Network) -> Vec<&TcpConnection> {
    network.tcp_connections.iter().filter(|connection| connection.is_open()).collect()
}

#[test]
fn tcp_is_not_dialed_while_udp_works() {
    let (mut network, ends) = connect_pair(1, &[]);
    network.run_for(600.0);
    assert_transport(&mut network, ends, Udp, 1);
    assert!(network.tcp_connections.is_empty());
}

#[test]
fn a_link_falls_back_and_returns_whichever_direction_is_blocked() {
    for cuts in [&BOTH_WAYS[..1], &BOTH_WAYS[1..], &BOTH_WAYS] {
        let (mut network, ends) = connect_pair(2, cuts);
        network.run_for(60.0);
        assert_transport(&mut network, ends, Tcp, 1);
        network.cuts.clear();
        network.run_for(40.0);
        assert_transport(&mut network, ends, Udp, 2);
        assert!(list_open_connections(&network).is_empty());

        network.cuts = cuts.to_vec();
        network.run_for(8.0);
        assert_transport(&mut network, ends, Tcp, 3);
    }
}

#[test]
fn an_invite_works_over_tcp_and_stores_no_ephemeral_port() {
    let mut network = create_network(3, &BOTH_WAYS);
    let addresses = vec![network.nodes[0].socket.address.into()];
    let (record, invite) =
        Friend::create_invite(&network.nodes[0].identity, addresses, 600, &mut network.rng);
    let accepted = Friend::accept_invite(&network.nodes[1].identity, &invite, 0, &mut network.rng);
    let ends = [network.add_friend(0, record), network.add_friend(1, accepted.unwrap())];
    network.run_for(3.0);
    assert_transport(&mut network, ends, Tcp, 1);
    let record = serde_json::to_value(&network.get_friend(ends[0]).record).unwrap();
    assert_eq!(record["learned_addresses"], serde_json::json!([]));
    network.restart(0, 0);
    network.run_for(3.0);
    assert_transport(&mut network, ends, Tcp, 2);
}

#[test]
fn udp_that_is_dropped_after_each_handshake_is_tried_less_and_less() {
    let (mut network, ends) = connect_pair(4, &[]);
    let mut tcp_second_count = 0;
    for _ in 0..3600 {
        let transport = get_transport(&network, ends[0]);
        network.cuts = if transport == Some(Udp) { BOTH_WAYS.to_vec() } else { Vec::new() };
        network.run_for(1.0);
        // The censor forgets a flow when it ends, so every new handshake passes.
        tcp_second_count += usize::from(transport == Some(Tcp));
    }
    let up_count = network.get_friend(ends[0]).up_count;
    assert!(tcp_second_count > 3500 && up_count <= 12, "{tcp_second_count} s, {up_count} times up");
}

#[test]
fn bulk_has_its_own_connections_while_it_moves() {
    for sender in 0..2 {
        let (mut network, ends) = connect_pair(5, &BOTH_WAYS);
        network.run_for(25.0);
        assert_eq!(list_open_connections(&network).len(), 1);
        network.get_friend(ends[sender]).bulk_count = 1;
        network.run_for(RAMP_DURATION_S);
        network.get_friend(ends[sender]).bulk_count = 300;
        network.run_for(15.0);
        assert_eq!(network.get_friend(ends[1 - sender]).received_bulk_len, 301 * 17_000);
        let count_bytes = |connection: &TcpConnection| -> usize {
            connection.pipes.iter().map(|pipe| pipe.lock().unwrap().capture.len()).sum()
        };
        let byte_counts: Vec<_> =
            list_open_connections(&network).into_iter().map(count_bytes).collect();
        assert_eq!(byte_counts.len(), 13);
        assert!(byte_counts[1..].iter().all(|&count| count > byte_counts[0]), "{byte_counts:?}");
        assert!(byte_counts[0] < 20 * 17_000, "{byte_counts:?}");
        network.run_for(25.0);
        assert_eq!(list_open_connections(&network).len(), 1);
        assert_transport(&mut network, ends, Tcp, 1);
    }
}

#[test]
fn stalled_bulk_connections_delay_no_search_and_lose_no_message() {
    for stalled_count in [1, 12] {
        let (mut network, ends) = connect_pair(6, &BOTH_WAYS);
        network.run_for(RAMP_DURATION_S);
        let sender = list_open_connections(&network)[0].dialer;
        network.nodes[sender].search_len = 450;
        network.get_friend(ends[sender]).bulk_count = 20;
        network.run_for(2.0);
        list_open_connections(&network)[1..=stalled_count]
            .iter()
            .for_each(|connection| connection.set_stalled(true));
        network.get_friend(ends[sender]).bulk_count = 200;
        network.run_for(30.0);
        let receiver = network.get_friend(ends[1 - sender]);
        assert_eq!(receiver.received_bulk_len, 220 * 17_000);
        assert!(receiver.search_delays.len() > 600, "{} searches", receiver.search_delays.len());
        let max_delay = *receiver.search_delays.iter().max().unwrap();
        assert!(max_delay < Duration::from_millis(50), "{max_delay:?}");
        assert_transport(&mut network, ends, Tcp, 1);
    }
}

#[test]
fn a_stalled_link_takes_no_bulk_and_leaves_the_uplink_to_the_others() {
    let mut network = Network::new(10, &[CLEAN_LINE; 3]);
    network.nodes.iter_mut().for_each(|node| node.socket.has_tcp = true);
    network.cuts = BOTH_WAYS.to_vec();
    let [slow, fast] = [1, 2].map(|friend| network.add_friendship(0, friend));
    network.run_for(5.0 + RAMP_DURATION_S);
    list_open_connections(&network)[1..].iter().for_each(|connection| connection.set_stalled(true));
    for ends in [slow, fast] {
        network.get_friend(ends[0]).bulk_count = u64::MAX;
    }
    network.run_for(3.0);
    let slow_count = network.get_friend(slow[0]).bulk_count;
    network.get_friend(fast[1]).received_bulk_len = 0;
    network.run_for(5.0);
    assert_eq!(network.get_friend(slow[0]).bulk_count, slow_count);
    let fast_mbit = network.get_friend(fast[1]).received_bulk_len as f64 * 8e-6 / 5.0;
    assert!(fast_mbit > 0.9 * CLEAN_LINE.up_mbit, "{fast_mbit} Mbit/s");
}

#[test]
fn a_stalled_or_closed_first_connection_ends_the_link() {
    let (mut network, ends) = connect_pair(7, &BOTH_WAYS);
    list_open_connections(&network)[0].set_stalled(true);
    network.run_for(5.5);
    assert_transport(&mut network, ends, Tcp, 2);
    let node = &mut network.nodes[0];
    node.links.close(network.now, &mut node.socket);
    network.run_for(0.2);
    assert_eq!(network.get_offline_reason(ends[1]), Some(OfflineReason::Closed));
}

#[test]
fn everything_on_tcp_is_a_tls_record() {
    let (mut network, ends) = connect_pair(8, &BOTH_WAYS);
    let message = b"a message that must not be visible".to_vec();
    network.get_friend(ends[0]).outbox.push_back((Lane::Bulk, message.clone()));
    network.run_for(2.0);
    assert_eq!(network.get_friend(ends[1]).inbox, [(Lane::Bulk, message)]);
    for pipe in list_open_connections(&network).iter().flat_map(|connection| &connection.pipes) {
        let pipe = pipe.lock().unwrap();
        let (mut rest, mut content_types) = (&pipe.capture[..], Vec::new());
        while let [content_type, 3, 1 | 3, high, low, tail @ ..] = rest {
            content_types.push(*content_type);
            rest = &tail[u16::from_be_bytes([*high, *low]).into()..];
        }
        content_types.dedup();
        // Handshake, change of cipher, application data.
        assert_eq!((&content_types[..], rest), (&[22, 20, 23][..], &[][..]));
    }
}

#[test]
fn with_a_proxy_nothing_leaves_but_connections_to_the_proxy() {
    let mut network = create_network(9, &[]);
    let proxy: SocketAddr = "127.0.0.1:1080".parse().unwrap();
    network.nodes[0].links.set_proxy(network.now, Some(proxy.into()));
    network.nodes[1].socket.has_tcp = false;
    network.capture = Some(Vec::new());
    let ends = network.add_friendship(0, 1);
    network.run_for(30.0);
    assert_eq!(network.get_offline_reason(ends[0]), Some(OfflineReason::ProxyUnreachable));
    let (packets, connections) = (network.capture.as_ref().unwrap(), &network.tcp_connections);
    assert!(!packets.is_empty() && !connections.is_empty());
    assert!(packets.iter().all(|packet| packet.source == network.nodes[1].socket.address));
    assert!(connections.iter().all(|connection| connection.destination == proxy));

    network.nodes[0].links.set_proxy(network.now, None);
    network.run_for(1.0);
    assert_transport(&mut network, ends, Udp, 1);
}

/// Sends `input` to the TCP port of `node`, and asserts that the port neither answers nor closes.
#[track_caller]
fn assert_silence(network: &mut Network, node: usize, input: &[u8]) {
    let [mut client, server] = PipeEnd::create_pair();
    client.write_all(input).unwrap();
    network.nodes[node].socket.incoming.push_back((server, ([198, 51, 100, 1], 1).into()));
    network.run_for(0.5);
    let response = client.0[1].lock().map(|pipe| (pipe.capture.len(), pipe.is_closed)).unwrap();
    assert_eq!(response, (0, false));
}

#[test]
fn port_answers_neither_a_stranger_nor_a_replay() {
    let (mut network, ends) = connect_pair(11, &BOTH_WAYS);
    // Enough further connections that the first ones leave the replay window.
    for _ in 0..7 {
        network.run_for(25.0);
        network.get_friend(ends[0]).bulk_count = 1;
    }
    network.run_for(1.0 + RAMP_DURATION_S);
    let recordings: Vec<_> = (network.tcp_connections.iter())
        .map(|connection| connection.pipes[0].lock().unwrap().capture.clone())
        .collect();
    assert!(recordings.len() > 90);
    for up_count in [1, 2] {
        for node in 0..2 {
            for recording in &recordings {
                let hello_len = 5 + usize::from(u16::from_be_bytes([recording[3], recording[4]]));
                assert_silence(&mut network, node, &recording[..hello_len]);
            }
            for input in [&b""[..], b"GET / HTTP/1.1\r\n\r\n", &[0; 5], &[22; 100_000]] {
                assert_silence(&mut network, node, input);
            }
        }
        assert_transport(&mut network, ends, Tcp, up_count);
        (0..2).for_each(|node| network.restart(node, 0));
        network.run_for(3.0);
    }
}

#[test]
fn a_hundred_friends_on_tcp_need_under_half_of_1024_descriptors() {
    for is_center_dialing in [false, true] {
        let mut network = Network::new(12, &[CLEAN_LINE; 101]);
        network.max_datagram_len = 0;
        for (index, node) in network.nodes.iter_mut().enumerate() {
            node.socket.has_tcp = (index == 0) == is_center_dialing;
            // The pipes have no rate of their own.
            let limits = RateLimits { upload_bits_per_s: Some(900_000), ..RateLimits::default() };
            node.links.set_rate_limits(limits);
        }
        let all_ends: Vec<_> = (1..=100).map(|friend| network.add_friendship(0, friend)).collect();
        all_ends.iter().for_each(|ends| network.get_friend(ends[1]).bulk_count = 3);
        for _ in 0..60 {
            network.run_for(0.1);
            let connection_count = list_open_connections(&network).len();
            assert!(connection_count < 512, "{connection_count} connections");
        }
        assert!(
            all_ends.iter().all(|ends| network.get_friend(ends[0]).received_bulk_len == 51_000)
        );
    }
}

#[test]
fn throttled_udp_moves_to_tcp_and_returns_when_it_is_free() {
    for (rate, is_policed) in
        [8e3, 16e3, 50e3].into_iter().flat_map(|rate| [(rate, false), (rate, true)])
    {
        let (mut network, ends) = connect_pair(13, &[]);
        match is_policed {
            true => network.policed_rate = Some(rate),
            false => network.nodes[0].line.up_mbit = rate * 8e-6,
        }
        network.get_friend(ends[0]).bulk_count = 1000;
        network.run_for(90.0);
        let received_len = network.get_friend(ends[1]).received_bulk_len;
        // The messages under way are lost when the transport changes.
        assert!(received_len > 900 * 17_000, "rate {rate}, is_policed {is_policed}");
        assert_transport(&mut network, ends, Tcp, 2);

        (network.policed_rate, network.nodes[0].line) = (None, CLEAN_LINE);
        network.run_for(90.0);
        assert_transport(&mut network, ends, Udp, 3);
    }
}

#[test]
fn receiver_behind_a_nat_dials_tcp_for_a_throttled_sender() {
    let mut network = create_network(16, &[]);
    network.nodes[1].nat_mappings = Some(Vec::new());
    let ends = network.add_friendship(0, 1);
    network.run_for(3.0);
    network.policed_rate = Some(16e3);
    network.get_friend(ends[0]).bulk_count = 1000;
    network.run_for(20.0);
    assert_transport(&mut network, ends, Tcp, 2);
}

/// Returns a policed link to a receiver behind a NAT, after 120 s in which TCP stalls once it is up.
fn run_with_failing_tcp() -> (Network, [End; 2]) {
    let mut network = create_network(19, &[]);
    network.nodes[1].nat_mappings = Some(Vec::new());
    let ends = network.add_friendship(0, 1);
    network.run_for(3.0);
    network.policed_rate = Some(16e3);
    network.get_friend(ends[0]).bulk_count = 1000;
    for _ in 0..1200 {
        network.run_for(0.1);
        if ends.iter().all(|&end| get_transport(&network, end) == Some(Tcp)) {
            network.tcp_connections.iter().for_each(|connection| connection.set_stalled(true));
        }
    }
    (network, ends)
}

#[test]
fn move_to_failing_tcp_is_reverted_and_tried_again_later() {
    let (mut network, ends) = run_with_failing_tcp();
    assert_transport(&mut network, ends, Udp, 3);
    network.run_for(60.0);
    assert_transport(&mut network, ends, Tcp, 4);
}

#[test]
fn move_to_tcp_restores_the_uplink_that_the_policer_has_cut() {
    let (mut network, ends) = connect_pair(18, &[]);
    network.policed_rate = Some(16e3);
    network.get_friend(ends[0]).bulk_count = 1000;
    let has_moved = (0..1000).any(|_| {
        network.run_for(0.02);
        get_transport(&network, ends[0]) == Some(Tcp)
    });
    let uplink_mbit = network.get_uplink_mbit(0);
    assert!(has_moved && uplink_mbit > 0.7, "{uplink_mbit} Mbit/s");
}

#[test]
fn policer_does_not_stop_searches_behind_dropped_probes_and_bulk() {
    for seed in 0..8 {
        let mut network = Network::new(seed, &[Line::FIBER; 2]);
        network.policed_rate = Some(16e3);
        let ends = network.add_friendship(0, 1);
        network.run_for(1.0);
        (network.nodes[0].search_len, network.get_friend(ends[0]).bulk_count) = (30, 1000);
        for index in 0..8 {
            network.run_for(8.0);
            let delays = std::mem::take(&mut network.get_friend(ends[1]).search_delays);
            assert!(!delays.is_empty(), "no search in period {index} of seed {seed}");
        }
    }
}

#[test]
fn head_of_a_policed_probe_does_not_raise_the_rate() {
    let mut network = Network::new(17, &[Line::FAST_FIBER; 2]);
    network.policed_rate = Some(16e3);
    let ends = network.add_friendship(0, 1);
    (network.nodes[0].search_len, network.get_friend(ends[0]).bulk_count) = (30, 1000);
    network.run_for(30.0);
    // The controller's own growth overshoots to 300 kB/s, and a probe's head measures 12 MB/s.
    for second in 0..120 {
        let start_bytes = network.nodes[0].links.get_stats().sent_bytes;
        network.run_for(1.0);
        let sent_bytes = network.nodes[0].links.get_stats().sent_bytes - start_bytes;
        assert!(sent_bytes < 1_000_000, "{sent_bytes} bytes in second {second}");
    }

    network.policed_rate = None;
    network.run_for(40.0);
    assert_eq!(network.get_friend(ends[1]).received_bulk_len, 1000 * 17_000);
}

#[test]
fn busy_home_lines_stay_on_udp() {
    for line in [Line::SLOW_ADSL, Line::MOBILE] {
        let mut star = Star::new(14, line, &[Line::CABLE; 9]);
        star.network.nodes.iter_mut().for_each(|node| node.socket.has_tcp = true);
        star.network.run_for(10.0);
        star.network.tcp_connections.clear();
        for side in 0..2 {
            star.set_bulk(side, 9);
            for _ in 0..120 {
                star.network.run_for(1.0);
                assert_eq!(star.network.tcp_connections.len(), 0, "{line:?}, side {side}");
            }
            star.set_bulk(side, 0);
        }
    }
}

#[test]
fn count_of_traffic_includes_the_handshakes_of_tcp() {
    let (mut network, ends) = connect_pair(15, &BOTH_WAYS);
    network.run_for(30.0);
    let count_bytes = |network: &Network| {
        let pipes = network.tcp_connections.iter().flat_map(|connection| &connection.pipes);
        let [first, second] = [0, 1].map(|node| {
            let stats = network.nodes[node].links.get_stats();
            stats.sent_bytes + stats.received_bytes
        });
        let carried_len: usize = pipes.map(|pipe| pipe.lock().unwrap().capture.len()).sum();
        [first, second, carried_len as u64]
    };
    let start = count_bytes(&network);
    network.get_friend(ends[0]).outbox.push_back((Lane::Bulk, vec![0; 100]));
    network.run_for(0.5);
    let end = count_bytes(&network);
    let carried_len = end[2] - start[2];
    for node in 0..2 {
        // The pipes carry no IP or TCP headers.
        let counted_len = end[node] - start[node];
        assert!(
            (carried_len..carried_len * 5 / 4).contains(&counted_len),
            "{counted_len} of {carried_len}"
        );
    }
}

#[test]
fn link_opens_three_connections_at_once_and_the_others_400_ms_apart() {
    let mut network = create_network(21, &BOTH_WAYS);
    network.nodes[1].nat_mappings = Some(Vec::new());
    let ends = network.add_friendship(0, 1);
    let mut dial_times_ms = Vec::new();
    for time_ms in (0..40_000).step_by(10) {
        if time_ms == 30_000 {
            network.get_friend(ends[0]).bulk_count = 1;
        }
        network.run_for(0.01);
        let connections = network.tcp_connections.iter();
        dial_times_ms
            .resize(connections.filter(|connection| connection.dialer == 1).count(), time_ms);
    }
    assert_eq!(dial_times_ms.len(), 13 + 12);
    for times_ms in [&dial_times_ms[..13], &dial_times_ms[13..]] {
        assert!(times_ms[2] - times_ms[0] < 400, "{times_ms:?}");
        assert!(times_ms[2..].windows(2).all(|pair| pair[1] - pair[0] >= 400), "{times_ms:?}");
        // No run of connections exceeds a token bucket of three that gains one in 400 ms.
        for len in 4..=times_ms.len() {
            let is_allowed = |run: &[usize]| run[len - 1] - run[0] > 400 * (len - 3);
            assert!(times_ms.windows(len).all(is_allowed), "{times_ms:?}");
        }
    }
}

#[test]
fn links_and_redials_to_one_address_share_the_limit_on_handshakes() {
    let mut network = Network::new(22, &[CLEAN_LINE; 4]);
    network.nodes[0].nat_mappings = Some(Vec::new());
    for (index, node) in network.nodes.iter_mut().enumerate() {
        node.socket.has_tcp = true;
        node.socket.address = ([192, 0, 2, index.min(1) as u8], 4710 + index as u16).into();
    }
    network.cuts = (1..4).flat_map(|friend| [(0, friend), (friend, 0)]).collect();
    let ends = [1, 2, 3].map(|friend| network.add_friendship(0, friend));
    let mut times_ms = Vec::new();
    for time_ms in (0..40_000).step_by(10) {
        if time_ms == 8_000 {
            let connections = network.tcp_connections.iter();
            connections
                .flat_map(|one| &one.pipes)
                .for_each(|pipe| pipe.lock().unwrap().is_closed = true);
        }
        network.run_for(0.01);
        let connections = network.tcp_connections.iter();
        times_ms.resize(connections.filter(|connection| connection.dialer == 0).count(), time_ms);
    }
    ends.into_iter().for_each(|ends| assert_connected(&mut network, ends));
    assert!(times_ms.len() > 40, "{times_ms:?}");
    for len in 4..=times_ms.len() {
        let is_allowed = |run: &[usize]| run[len - 1] - run[0] > 400 * (len - 3);
        assert!(times_ms.windows(len).all(is_allowed), "{times_ms:?}");
    }
}

fn is_filtered(network: &Network, end: End) -> bool {
    network.nodes[end.node].links.get_status(end.link).unwrap().is_filtered
}

/// Lets `duration_s` pass, in which every connection is dropped once it is up.
fn run_with_freezes(network: &mut Network, ends: [End; 2], duration_s: usize) {
    for _ in 0..duration_s * 10 {
        let transports = ends.map(|end| get_transport(network, end));
        network.cuts = if transports == [Some(Udp); 2] { BOTH_WAYS.to_vec() } else { Vec::new() };
        if transports == [Some(Tcp); 2] {
            network.tcp_connections.iter().for_each(|connection| connection.set_stalled(true));
        }
        network.run_for(0.1);
    }
    network.cuts.clear();
}

#[test]
fn link_that_keeps_freezing_is_filtered_until_it_is_stable_or_long_gone() {
    for is_friend_gone in [false, true] {
        let (mut network, ends) = connect_pair(22, &[]);
        run_with_freezes(&mut network, ends, 30);
        assert!(ends.iter().all(|&end| is_filtered(&network, end)));
        network.nodes[1].is_running = !is_friend_gone;
        network.run_for(if is_friend_gone { 330.0 } else { 40.0 });
        assert!(!is_filtered(&network, ends[0]));
    }
}

#[test]
fn link_whose_connections_keep_being_reset_is_filtered() {
    let (mut network, ends) = connect_pair(24, &BOTH_WAYS);
    for _ in 0..4 {
        let pipes = network.tcp_connections.iter().flat_map(|connection| &connection.pipes);
        pipes.for_each(|pipe| pipe.lock().unwrap().is_closed = true);
        network.run_for(3.0);
    }
    assert!(ends.iter().all(|&end| is_filtered(&network, end)));
    network.run_for(30.0);
    assert!(!ends.iter().any(|&end| is_filtered(&network, end)));
}

#[test]
fn outages_and_crashes_are_not_taken_for_a_filter() {
    // The seconds up and down, and whether the friend starts anew.
    for (up_s, down_s, is_crash) in [(40, 7, false), (40, 60, false), (3, 400, false), (3, 7, true)]
    {
        let mut network = Network::new(23, &[CLEAN_LINE; 2]);
        let ends = network.add_friendship(0, 1);
        for _ in 0..5 {
            while !network.get_friend(ends[0]).is_up {
                network.run_for(0.5);
            }
            network.nodes[0].search_len = 30;
            for second in 0..up_s + down_s {
                network.cuts = if second < up_s { Vec::new() } else { BOTH_WAYS.to_vec() };
                network.run_for(1.0);
                let is_reported = ends.iter().any(|&end| is_filtered(&network, end));
                assert!(!is_reported, "{up_s} s up, {down_s} s down, is_crash {is_crash}");
            }
            network.cuts.clear();
            if is_crash {
                network.restart(1, 0);
            }
        }
        assert_eq!(network.get_friend(ends[0]).up_count, 5);
    }
}
