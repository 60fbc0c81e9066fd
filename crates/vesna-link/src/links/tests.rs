//! Friends that break or extend the wire format, which the public interface cannot produce.

use std::net::SocketAddr;
use std::time::{Duration, Instant, SystemTime};

use quinn_proto::{Connection, Dir, StreamId};
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use vesna_proto::wire::VERSIONS;
use vesna_proto::{Lane, MAX_MESSAGE_LEN};

use crate::transport::datagram::Class;
use crate::transport::quic::framing::SIGNAL_STREAM;
use crate::transport::signal::{Hello, Signal};
use crate::{Event, Friend, Identity, Links, OfflineReason, Socket, UdpSocket};

struct Node {
    socket: UdpSocket,
    links: Links,
    up_count: usize,
}

/// Returns node 0 and its friends. Time stands still in these tests, so nothing times out.
fn create_star<const N: usize>(now: Instant) -> [Node; N] {
    let mut rng = StdRng::seed_from_u64(1);
    let mut cards = Vec::new();
    let mut nodes = [(); N].map(|()| {
        let socket = UdpSocket::bind(SocketAddr::from(([127, 0, 0, 1], 0))).unwrap();
        let identity = Identity::generate(&mut rng);
        cards.push((identity.get_fingerprint(), vec![socket.get_local_address().into()]));
        let links = Links::new(&identity, rng.random(), now, SystemTime::now());
        Node { socket, links, up_count: 0 }
    });
    for index in 1..N {
        let records = Friend::create_pair(cards[0].clone(), cards[index].clone(), &mut rng);
        nodes[0].links.add_friend(now, records.0);
        nodes[index].links.add_friend(now, records.1);
    }
    nodes
}

#[track_caller]
fn run_until(now: Instant, nodes: &mut [Node], is_done: impl Fn(&[Node]) -> bool) {
    let deadline = Instant::now() + Duration::from_secs(60);
    while !is_done(nodes) {
        assert!(Instant::now() < deadline, "{:?}", list_reasons(&nodes[0]));
        for Node { socket, links, up_count } in nodes.iter_mut() {
            links.receive(now, socket).unwrap();
            while let Some(event) = links.poll_event() {
                assert!(!matches!(event, Event::Message { .. }), "{event:?}");
                *up_count += usize::from(matches!(event, Event::Up(_)));
            }
            links.transmit(now, socket, &mut |_, _| None);
        }
    }
}

fn list_reasons(node: &Node) -> Vec<Option<OfflineReason>> {
    node.links.peers.iter().map(|peer| peer.get_status().offline_reason).collect()
}

/// Runs until node 0 gives the `expected` reasons for its friends.
#[track_caller]
fn wait_for_reasons(now: Instant, nodes: &mut [Node], expected: &[Option<OfflineReason>]) {
    run_until(now, nodes, |nodes| list_reasons(&nodes[0]) == expected);
}

fn write_ordered(connection: &mut Connection, index: u64, bytes: &[u8]) {
    let id = StreamId::new(connection.side(), Dir::Uni, index);
    connection.send_stream(id).write(bytes).unwrap();
}

#[test]
fn malformed_streams_cost_only_their_link() {
    let violations: [fn(&mut Connection); 4] = [
        |connection| write_ordered(connection, 0, &[0, 2, 3, 0]),
        |connection| write_ordered(connection, 1, &[0xff, 0xff]),
        |connection| {
            let id = connection.streams().open(Dir::Uni).unwrap();
            connection.send_stream(id).write(&[0; MAX_MESSAGE_LEN + 1]).unwrap();
        },
        |connection| {
            let id = StreamId::new(connection.side(), Dir::Uni, 2);
            connection.send_stream(id).finish().unwrap();
        },
    ];
    for violate in violations {
        let now = Instant::now();
        let mut nodes = create_star::<3>(now);
        wait_for_reasons(now, &mut nodes, &[None, None]);
        let Node { socket, links: Links { peers, context, .. }, .. } = &mut nodes[1];
        let session = &mut peers[0].connection.as_mut().unwrap().session;
        violate(session.quic.connection.as_mut().unwrap());
        session.send_packets(now, usize::MAX, Class::Priority, socket, context);
        wait_for_reasons(now, &mut nodes, &[Some(OfflineReason::Malformed), None]);
    }
}

#[test]
fn bulk_messages_whose_packets_are_all_missing_take_no_buffer() {
    let now = Instant::now();
    let mut nodes = create_star::<2>(now);
    wait_for_reasons(now, &mut nodes, &[None]);
    let Node { socket, links: Links { peers, context, .. }, .. } = &mut nodes[1];
    let session = &mut peers[0].connection.as_mut().unwrap().session;
    let quic = session.quic.connection.as_mut().unwrap();
    let ids = Vec::from_iter((0..100).map(|_| quic.streams().open(Dir::Uni).unwrap()));
    quic.send_stream(ids[99]).write(&[0]).unwrap();
    session.send_packets(now, usize::MAX, Class::Priority, socket, context);
    let measure_inbox = |node: &Node| {
        node.links.peers[0].connection.as_ref().unwrap().session.streams.measure_bulk_inbox()
    };
    run_until(now, &mut nodes, |nodes| measure_inbox(&nodes[0]).0 > 0);
    assert_eq!(measure_inbox(&nodes[0]), (100, MAX_MESSAGE_LEN));
}

#[test]
fn messages_beyond_the_stream_credit_are_not_copied() {
    let now = Instant::now();
    let mut nodes = create_star::<2>(now);
    wait_for_reasons(now, &mut nodes, &[None]);
    let session = &mut nodes[0].links.peers[0].connection.as_mut().unwrap().session;
    (0..100).for_each(|_| session.streams.push(1, &[0; MAX_MESSAGE_LEN]));
    let end = session.streams.get_outbox(1).as_ptr_range().end;
    assert_eq!([session.write_stream(1), session.write_stream(1)], [1 << 20, 0]);
    assert_eq!(session.streams.get_outbox(1).as_ptr_range().end, end);
}

#[test]
fn a_link_without_stream_credit_takes_no_uplink_budget() {
    let now = Instant::now();
    let mut nodes = create_star::<2>(now);
    wait_for_reasons(now, &mut nodes, &[None]);
    let connection = nodes[0].links.peers[0].connection.as_mut().unwrap();
    let quic = connection.session.quic.connection.as_mut().unwrap();
    while quic.streams().open(Dir::Uni).is_some() {}
    connection.start_iteration(now + Duration::from_secs(1), Default::default());
    connection.grant_bulk(usize::MAX);
    assert!(connection.is_ready(Lane::Bulk));
    connection.push_message(now, Lane::Bulk, vec![0; MAX_MESSAGE_LEN]);
    assert_eq!(connection.grant_bulk(usize::MAX), 0);
    assert!(!connection.is_ready(Lane::Bulk));
}

#[test]
fn any_common_version_brings_a_link_up() {
    let (now, current, next) = (Instant::now(), *VERSIONS.end(), VERSIONS.end() + 1);
    let mut nodes = create_star::<4>(now);
    nodes[0].links.context.versions = current..=next;
    nodes[2].links.context.versions = current..=next;
    nodes[3].links.context.versions = next..=next + 1;
    run_until(now, &mut nodes, |nodes| nodes[0].up_count == 3);
    assert_eq!(nodes.map(|node| node.up_count), [3, 1, 1, 1]);
}

#[test]
fn the_highest_common_version_is_selected() {
    for (versions, expected) in [(2..=2, 2), (2..=3, 3), (3..=4, 3), (1..=9, 3)] {
        let hello = Hello {
            versions,
            sent_serial: 0,
            received_serial: 0,
            instance: 0,
            is_udp_throttled: false,
            is_proxied: false,
            secret: None,
        };
        assert_eq!(hello.select_version(&(2..=3)), Ok(expected));
    }
}

#[test]
fn without_a_common_version_both_ends_know_which_is_outdated() {
    for newer_index in 0..2 {
        let (now, next) = (Instant::now(), VERSIONS.end() + 1);
        let mut nodes = create_star::<2>(now);
        nodes[newer_index].links.context.versions = next..=next;
        run_until(now, &mut nodes, |nodes| {
            list_reasons(&nodes[newer_index]) == [Some(OfflineReason::FriendOutdated)]
                && list_reasons(&nodes[1 - newer_index]) == [Some(OfflineReason::NodeOutdated)]
        });
        assert!(nodes.iter().all(|node| node.up_count == 0));
    }
}

#[test]
fn unknown_signals_and_fields_are_skipped() {
    let now = Instant::now();
    let mut nodes = create_star::<2>(now);
    wait_for_reasons(now, &mut nodes, &[None]);
    let address = SocketAddr::from(([192, 0, 2, 7], 1));
    let known = Signal::Addresses { observed: address, own: vec![address] }.encode();
    let streams = &mut nodes[1].links.peers[0].connection.as_mut().unwrap().session.streams;
    streams.push(SIGNAL_STREAM, &[99, 1, 2, 3]);
    streams.push(SIGNAL_STREAM, &[&known[..], b"a later field"].concat());
    run_until(now, &mut nodes, |nodes| {
        nodes[0].links.peers[0].friend.learned_addresses.contains(&address)
    });
    assert_eq!((list_reasons(&nodes[0]), nodes[0].up_count), (vec![None], 1));
}

#[test]
fn a_dialer_does_not_show_its_key_to_another_identity() {
    let now = Instant::now();
    let mut nodes = create_star::<2>(now);
    // The listener knows the link's secret, never dials, and would accept any key.
    let mut record = nodes[0].links.peers.remove(0).friend;
    (record.fingerprint, record.invite_secret) = (None, record.secret.clone());
    record.addresses.clear();
    let identity = Identity::generate(&mut StdRng::seed_from_u64(2));
    nodes[0].links = Links::new(&identity, [0; 32], now, SystemTime::now());
    nodes[0].links.add_friend(now, record);
    run_until(now, &mut nodes, |nodes| {
        nodes.iter().all(|node| list_reasons(node) == [Some(OfflineReason::WrongIdentity)])
    });
    assert_eq!(nodes[0].links.peers[0].friend.fingerprint, None);
}
