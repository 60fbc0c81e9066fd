//! Friends that break the wire format, which the public interface cannot produce.

use std::net::SocketAddr;
use std::time::{Duration, Instant, SystemTime};

use quinn_proto::{Connection, Dir, StreamId};
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use vesna_proto::{Lane, MAX_MESSAGE_LEN};

use crate::transport::quic::envelope::WIRE_VERSION;
use crate::transport::quic::mask::SealKeys;
use crate::{Event, Friend, Identity, Links, OfflineReason, SendBatch, Socket, UdpSocket};

struct Node {
    socket: UdpSocket,
    links: Links,
}

/// Returns node 0 and its friends. Time stands still in these tests, so nothing times out.
fn create_star<const N: usize>(now: Instant) -> [Node; N] {
    let mut rng = StdRng::seed_from_u64(1);
    let mut cards = Vec::new();
    let mut nodes = [(); N].map(|()| {
        let socket = UdpSocket::bind(SocketAddr::from(([127, 0, 0, 1], 0))).unwrap();
        let identity = Identity::generate(&mut rng);
        cards.push((identity.get_fingerprint(), vec![socket.get_local_address().into()]));
        Node { socket, links: Links::new(&identity, rng.random(), now, SystemTime::now()) }
    });
    for index in 1..N {
        let records = Friend::create_pair(cards[0].clone(), cards[index].clone(), &mut rng);
        nodes[0].links.add_friend(now, records.0);
        nodes[index].links.add_friend(now, records.1);
    }
    nodes
}

/// Runs until node 0 gives the `expected` reasons for its friends.
#[track_caller]
fn wait_for_reasons(now: Instant, nodes: &mut [Node], expected: &[Option<OfflineReason>]) {
    let deadline = Instant::now() + Duration::from_secs(60);
    let get_reasons = |node: &Node| -> Vec<_> {
        node.links.peers.iter().map(|peer| peer.get_status().offline_reason).collect()
    };
    while get_reasons(&nodes[0]) != expected {
        assert!(Instant::now() < deadline, "{:?}", get_reasons(&nodes[0]));
        for Node { socket, links } in nodes.iter_mut() {
            links.receive(now, socket).unwrap();
            while let Some(event) = links.poll_event() {
                assert!(!matches!(event, Event::Message { .. }), "{event:?}");
            }
            links.transmit(now, socket, &mut |_, _| None);
        }
    }
}

fn write_ordered(connection: &mut Connection, index: u64, bytes: &[u8]) {
    let id = StreamId::new(connection.side(), Dir::Uni, index);
    connection.send_stream(id).write(bytes).unwrap();
}

#[test]
fn malformed_streams_cost_only_their_link() {
    let violations: [fn(&mut Connection); 4] = [
        |connection| write_ordered(connection, 0, &[1, 0, 99]),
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
        let Node { socket, links: Links { peers, context, .. } } = &mut nodes[1];
        let session = &mut peers[0].connection.as_mut().unwrap().session;
        violate(session.quic.connection.as_mut().unwrap());
        session.send_packets(now, usize::MAX, socket, context);
        wait_for_reasons(now, &mut nodes, &[Some(OfflineReason::Malformed), None]);
    }
}

#[test]
fn a_link_without_stream_credit_takes_no_uplink_budget() {
    let now = Instant::now();
    let mut nodes = create_star::<2>(now);
    wait_for_reasons(now, &mut nodes, &[None]);
    let connection = nodes[0].links.peers[0].connection.as_mut().unwrap();
    let quic = connection.session.quic.connection.as_mut().unwrap();
    while quic.streams().open(Dir::Uni).is_some() {}
    connection.start_iteration(now + Duration::from_secs(1));
    connection.grant_bulk(usize::MAX);
    assert!(connection.is_ready(Lane::Bulk));
    connection.push_message(Lane::Bulk, vec![0; MAX_MESSAGE_LEN]);
    assert_eq!(connection.grant_bulk(usize::MAX), 0);
    assert!(!connection.is_ready(Lane::Bulk));
}

#[test]
fn another_wire_version_is_reported() {
    let now = Instant::now();
    let [node, mut other] = create_star(now);
    let friend = &other.links.peers[0].friend;
    let keys = SealKeys::new(friend.secret.unwrap(), friend.is_inviter);
    let mut contents = Vec::new();
    keys.seal(&[WIRE_VERSION + 1], 100, &mut other.links.context.rng, &mut contents);
    let destination = node.socket.get_local_address();
    other.socket.send(&SendBatch { destination, contents: &contents, segment_len: 100 }).unwrap();
    wait_for_reasons(now, &mut [node], &[Some(OfflineReason::WireVersion(WIRE_VERSION + 1))]);
}
