//! Links over UDP and TCP on the loopback interface.
#![allow(clippy::unwrap_used)]

use std::io::{self, Read, Write};
use std::net::{SocketAddr, TcpListener, TcpStream};
use std::sync::mpsc;
use std::thread;
use std::time::{Duration, Instant, SystemTime};

use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use vesna_link::{
    Event, Friend, Identity, Links, SendBatch, Socket, TcpMode, Transport, UdpSocket, UdpTcpSocket,
};
use vesna_proto::{Lane, MAX_MESSAGE_LEN};

const TIMEOUT: Duration = Duration::from_secs(120);

struct Node {
    socket: UdpTcpSocket,
    links: Links,
    outbox: Vec<Vec<u8>>,
    inbox: Vec<Vec<u8>>,
    friend: Friend,
}

impl Node {
    fn run_iteration(&mut self) {
        let deadline = Instant::now() + Duration::from_millis(1);
        self.links.wait(Instant::now(), &mut self.socket, Some(deadline)).unwrap();
        let now = Instant::now();
        self.links.receive(now, &mut self.socket).unwrap();
        while let Some(event) = self.links.poll_event() {
            match event {
                Event::Message { message, .. } => self.inbox.push(message),
                Event::Down(link) => panic!("link down: {:?}", self.links.get_status(link)),
                _ => {}
            }
        }
        let link = self.friend.get_link();
        self.links.transmit(now, &mut self.socket, &mut |lane, is_ready| {
            (lane == Lane::Bulk && is_ready(link)).then(|| Some((link, self.outbox.pop()?)))?
        });
    }
}

fn bind_socket(address: &str) -> UdpTcpSocket {
    UdpTcpSocket::bind(address.parse().unwrap()).unwrap()
}

/// Creates two friends. Only the second knows the other's address, which is on `first_ip`.
fn create_nodes(sockets: [UdpTcpSocket; 2], first_ip: &str) -> [Node; 2] {
    let mut rng = StdRng::seed_from_u64(1);
    let identities = [Identity::generate(&mut rng), Identity::generate(&mut rng)];
    let address = SocketAddr::new(first_ip.parse().unwrap(), sockets[0].get_local_address().port());
    let first = (identities[0].get_fingerprint(), vec![address.into()]);
    let friends = Friend::create_pair(first, (identities[1].get_fingerprint(), vec![]), &mut rng);
    let mut parts = identities.into_iter().zip(<[Friend; 2]>::from(friends));
    sockets.map(|socket| {
        let (identity, friend) = parts.next().unwrap();
        let mut links = Links::new(&identity, rng.random(), Instant::now(), SystemTime::now());
        links.add_friend(Instant::now(), friend.clone());
        Node { socket, links, outbox: Vec::new(), inbox: Vec::new(), friend }
    })
}

fn transfer_messages(nodes: &mut [Node; 2], message_count: usize) {
    let mut rng = StdRng::seed_from_u64(2);
    let mut generate = |_| vec![rng.random(); rng.random_range(0..=MAX_MESSAGE_LEN)];
    let mut expected: Vec<Vec<u8>> = (0..message_count).map(&mut generate).collect();
    for node in nodes.iter_mut() {
        (node.outbox, node.inbox) = (expected.clone(), Vec::new());
    }
    let deadline = Instant::now() + TIMEOUT;
    while nodes.iter().any(|node| node.inbox.len() < message_count) {
        let describe = |node: &Node| {
            let status = node.links.get_status(node.friend.get_link());
            format!("{} unsent, {} received, {status:?}", node.outbox.len(), node.inbox.len())
        };
        assert!(Instant::now() < deadline, "timeout: {:#?}", nodes.each_ref().map(describe));
        nodes.iter_mut().for_each(Node::run_iteration);
    }
    expected.sort();
    for node in nodes {
        node.inbox.sort();
        assert!(node.inbox == expected);
    }
}

#[test]
fn messages_cross_ipv4_in_both_directions() {
    let sockets = [bind_socket("127.0.0.1:0"), bind_socket("127.0.0.1:0")];
    transfer_messages(&mut create_nodes(sockets, "127.0.0.1"), 500);
}

#[test]
fn one_socket_serves_ipv4_and_ipv6() {
    for (address, ip) in [("127.0.0.1:0", "127.0.0.1"), ("[::1]:0", "::1")] {
        let sockets = [bind_socket("[::]:0"), bind_socket(address)];
        transfer_messages(&mut create_nodes(sockets, ip), 20);
    }
}

#[test]
fn random_bytes_and_plain_quic_get_no_reply() {
    let sockets = [bind_socket("127.0.0.1:0"), bind_socket("127.0.0.1:0")];
    let mut nodes = create_nodes(sockets, "127.0.0.1");
    let destination = nodes[0].socket.get_local_address();
    let (mut stranger, mut rng) = (bind_socket("127.0.0.1:0"), StdRng::seed_from_u64(3));
    // A QUIC server answers a long header of version 1, or of an unknown version.
    for prefix in [&[][..], &[0xc3, 0, 0, 0, 1, 8], &[0xc3, 0x1a, 0x2a, 0x3a, 0x4a, 8], &[0x43]] {
        for len in [6, 16, 17, 28, 100, 1200, 1452] {
            let mut contents: Vec<u8> = (0..len).map(|_| rng.random()).collect();
            contents[..prefix.len()].copy_from_slice(prefix);
            stranger
                .send(&SendBatch {
                    destination,
                    local_ip: None,
                    contents: &contents,
                    segment_len: len,
                })
                .unwrap();
        }
    }
    transfer_messages(&mut nodes, 5);
    stranger.receive(&mut |batch| panic!("reply of {} bytes", batch.contents.len())).unwrap();
}

/// Serves SOCKS5 requests for any target by connecting to `destination` after `delay`, and reports
/// the targets.
fn start_proxy(destination: SocketAddr, delay: Duration) -> (SocketAddr, mpsc::Receiver<Vec<u8>>) {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let (address, (sender, requests)) = (listener.local_addr().unwrap(), mpsc::channel());
    let serve = move |mut client: TcpStream| {
        let mut buffer = [0; 300];
        client.read_exact(&mut buffer[..3])?;
        client.write_all(&[5, 0])?;
        let len = client.read(&mut buffer)?;
        let _ = sender.send(buffer[..len].to_vec());
        thread::sleep(delay);
        let server = TcpStream::connect(destination)?;
        client.write_all(&[5, 0, 0, 1, 0, 0, 0, 0, 0, 0])?;
        for (mut from, mut to) in [(client.try_clone()?, server.try_clone()?), (server, client)] {
            thread::spawn(move || io::copy(&mut from, &mut to));
        }
        io::Result::Ok(())
    };
    thread::spawn(move || {
        listener.incoming().flatten().for_each(|client| {
            let serve = serve.clone();
            thread::spawn(move || serve(client));
        })
    });
    (address, requests)
}

#[test]
fn messages_cross_a_slow_socks5_proxy_that_resolves_the_name() {
    let sockets = [bind_socket("127.0.0.1:0"), bind_socket("127.0.0.1:0")];
    let (proxy, requests) = start_proxy(sockets[0].get_local_address(), Duration::from_secs(12));
    let mut nodes = create_nodes(sockets, "127.0.0.1");
    let Node { links, friend, .. } = &mut nodes[1];
    friend.addresses = vec!["friend.invalid:258".parse().unwrap()];
    links.set_proxy(Instant::now(), Some(proxy.into()));
    links.add_friend(Instant::now(), friend.clone());
    transfer_messages(&mut nodes, 500);
    for node in &nodes {
        let status = node.links.get_status(node.friend.get_link()).unwrap();
        assert_eq!(status.transport, Some(Transport::Tcp));
    }
    assert_eq!(requests.recv().unwrap(), b"\x05\x01\x00\x03\x0efriend.invalid\x01\x02");
}

#[cfg(target_os = "linux")]
#[test]
fn with_a_proxy_the_tcp_port_is_closed_except_for_an_onion_service() {
    let port = bind_socket("0.0.0.0:0").get_local_address().port();
    let mut socket = bind_socket(&format!("127.0.0.2:{port}"));
    for (mode, expected) in [
        (TcpMode::Proxied, [false, false]),
        (TcpMode::OnionService, [true, false]),
        (TcpMode::Closed, [false, false]),
        (TcpMode::Direct, [false, true]),
    ] {
        socket.set_tcp_mode(mode);
        let is_taken = ["127.0.0.1", "127.0.0.2"].map(|ip| TcpListener::bind((ip, port)).is_err());
        assert_eq!(is_taken, expected, "{mode:?}");
    }
}

#[test]
fn tcp_port_is_closed_until_a_mode_opens_it() {
    let mut socket = bind_socket("127.0.0.3:0");
    assert!(std::net::TcpStream::connect(socket.get_local_address()).is_err());
    socket.set_tcp_mode(TcpMode::Direct);
    std::net::TcpStream::connect(socket.get_local_address()).unwrap();
}

#[test]
fn a_waker_interrupts_a_wait() {
    let mut socket = UdpSocket::bind(([127, 0, 0, 1], 0).into()).unwrap();
    for wake_on_arrival in [false, true] {
        let (waker, deadline) = (socket.create_waker(), Instant::now() + TIMEOUT);
        let thread = thread::spawn(move || waker.wake());
        socket.wait(Some(deadline), wake_on_arrival).unwrap();
        assert!(Instant::now() < deadline, "the wait ended by its deadline");
        thread.join().unwrap();
    }
}

#[test]
fn a_waiting_datagram_ends_only_a_wait_for_arrivals() {
    let mut socket = UdpSocket::bind(([127, 0, 0, 1], 0).into()).unwrap();
    let destination = socket.get_local_address();
    for _ in 0..2 {
        socket
            .send(&SendBatch { destination, local_ip: None, contents: b"a", segment_len: 1 })
            .unwrap();
        let deadline = Instant::now() + Duration::from_millis(20);
        socket.wait(Some(deadline), false).unwrap();
        assert!(Instant::now() >= deadline);
        socket.wait(Some(deadline + TIMEOUT), true).unwrap();
        assert!(Instant::now() < deadline + TIMEOUT, "the wait ended by its deadline");
        socket.receive(&mut |_| {}).unwrap();
    }
}
