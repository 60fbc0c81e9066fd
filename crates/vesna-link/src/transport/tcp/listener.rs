//! Accepted TCP connections that no friend has claimed.
//!
//! A friend's first TLS record is a whole datagram. To everything else the port is a web server
//! without content, whose behavior depends on HTTP's syntax alone and never on ours.

use std::io;
use std::time::{Duration, Instant};

use super::stream::{STALL_TIMEOUT, TlsStream, split_datagram};
use super::tls::OuterTls;
use crate::io::socket::Socket;

/// Beyond this many, the IP address that has the most connections loses its oldest.
const MAX_VISITOR_COUNT: usize = 128;

/// Bounds the time that one iteration spends on TLS handshakes.
const MAX_ACCEPT_COUNT: usize = 8;

const REQUEST_TIMEOUT: Duration = STALL_TIMEOUT;
const MAX_REQUEST_LEN: usize = 8 << 10;
const MAX_HEADER_COUNT: usize = 100;

#[derive(Default)]
pub(crate) struct Listener {
    /// Oldest first.
    visitors: Vec<Visitor>,
}

struct Visitor {
    stream: TlsStream,
    expiry_time: Instant,
    /// Whether its first plaintext was not a friend's.
    is_stranger: bool,
}

impl Listener {
    /// Adds `streams`, and reads all connections. `claim` gets each one's first datagram, and
    /// returns the connection unless a friend sent that.
    pub(crate) fn advance(
        &mut self,
        now: Instant,
        streams: Vec<TlsStream>,
        claim: &mut dyn FnMut(&mut [u8], TlsStream) -> Option<TlsStream>,
    ) {
        streams.into_iter().for_each(|stream| self.add_visitor(now, stream));
        let visitors = std::mem::take(&mut self.visitors).into_iter();
        self.visitors = visitors.filter_map(|visitor| visitor.advance(now, claim)).collect();
    }

    pub(crate) fn get_timeout(&self) -> Option<Instant> {
        self.visitors.first().map(|visitor| visitor.expiry_time)
    }

    fn add_visitor(&mut self, now: Instant, stream: TlsStream) {
        self.visitors.push(Visitor {
            stream,
            expiry_time: now + REQUEST_TIMEOUT,
            is_stranger: false,
        });
        if self.visitors.len() > MAX_VISITOR_COUNT {
            let ips: Vec<_> =
                self.visitors.iter().map(|one| one.stream.route.get_next_hop().ip()).collect();
            let count_others = |&index: &usize| ips.iter().filter(|&&ip| ip != ips[index]).count();
            self.visitors.remove((0..ips.len()).min_by_key(count_others).unwrap_or(0));
        }
    }
}

impl Visitor {
    /// Returns `None` once the connection has been claimed or has ended.
    fn advance(
        mut self,
        now: Instant,
        claim: &mut dyn FnMut(&mut [u8], TlsStream) -> Option<TlsStream>,
    ) -> Option<Self> {
        self.stream.advance(now);
        if !self.is_stranger && !self.stream.input.is_empty() {
            self.is_stranger = true;
            let input = self.stream.input.clone();
            if let Some((datagram, rest)) = split_datagram(&input) {
                self.stream.input = rest.to_vec();
                self.stream = claim(&mut datagram.to_vec(), self.stream)?;
                self.stream.input = input;
            }
        }
        let mut headers = [httparse::EMPTY_HEADER; MAX_HEADER_COUNT];
        let status = match httparse::Request::new(&mut headers).parse(&self.stream.input) {
            Ok(httparse::Status::Complete(_)) => "404 Not Found",
            Ok(httparse::Status::Partial) if self.stream.input.len() < MAX_REQUEST_LEN => {
                return (!self.stream.is_closed() && now < self.expiry_time).then_some(self);
            }
            _ => "400 Bad Request",
        };
        let response =
            format!("HTTP/1.1 {status}\r\nconnection: close\r\ncontent-length: 0\r\n\r\n");
        self.stream.send_plaintext(now, response.as_bytes());
        None
    }
}

/// Returns the connections that have arrived, and whether more may be waiting.
pub(crate) fn accept_streams(
    now: Instant,
    tls: &OuterTls,
    socket: &mut dyn Socket,
) -> (Vec<TlsStream>, bool) {
    let mut streams = Vec::new();
    while streams.len() < MAX_ACCEPT_COUNT {
        match TlsStream::accept(now, tls, socket) {
            Ok(stream) => streams.push(stream),
            Err(error) => {
                if error.kind() != io::ErrorKind::WouldBlock {
                    tracing::debug!(kind = %error.kind(), "failed to accept a TCP connection");
                }
                return (streams, false);
            }
        }
    }
    (streams, true)
}

#[cfg(test)]
mod tests {
    use std::time::SystemTime;

    use rand::SeedableRng;
    use rand::rngs::StdRng;

    use super::*;
    use crate::transport::tcp::stream::Route;
    use crate::{Identity, Links, UdpTcpSocket};

    /// A node, and TLS connections to it. Time stands still, so nothing times out.
    struct Fixture {
        now: Instant,
        links: Links,
        socket: UdpTcpSocket,
        tls: OuterTls,
        clients: Vec<TlsStream>,
    }

    impl Fixture {
        fn new() -> Self {
            let (now, mut rng) = (Instant::now(), StdRng::seed_from_u64(1));
            Self {
                now,
                links: Links::new(&Identity::generate(&mut rng), [0; 32], now, SystemTime::now()),
                socket: UdpTcpSocket::bind(([127, 0, 0, 1], 0).into()).unwrap(),
                tls: OuterTls::new(SystemTime::now(), &mut rng),
                clients: Vec::new(),
            }
        }

        fn add_client(&mut self, request: &[u8]) {
            let route = Route::Dialed(self.socket.get_local_address());
            let stream = TlsStream::connect(self.now, route, &self.tls, &mut self.socket).unwrap();
            self.clients.push_mut(stream).send_plaintext(self.now, request);
        }

        fn run_until(&mut self, is_done: impl Fn(&[TlsStream]) -> bool) {
            let deadline = Instant::now() + Duration::from_secs(60);
            while !is_done(&self.clients) {
                assert!(Instant::now() < deadline, "timed out");
                self.socket.wait(Some(Instant::now() + Duration::from_millis(1)), true).unwrap();
                self.links.receive(self.now, &mut self.socket).unwrap();
                self.clients.iter_mut().for_each(|client| _ = client.advance(self.now));
            }
        }
    }

    #[test]
    fn the_response_depends_on_http_syntax_alone() {
        let endless_header = [&b"GET / HTTP/1.1\r\na: "[..], &[b'a'; MAX_REQUEST_LEN]].concat();
        let requests: [(&[u8], &str); 5] = [
            (b"GET /index.html HTTP/1.1\r\nhost: a\r\n\r\n", "404 Not Found"),
            (&endless_header, "400 Bad Request"),
            // An empty, a whole and an incomplete datagram.
            (&[0, 0], "400 Bad Request"),
            (&[0, 3, 1, 2, 3], "400 Bad Request"),
            (&[0, 4, 1, 2, 3], "400 Bad Request"),
        ];
        let mut fixture = Fixture::new();
        requests.iter().for_each(|(request, _)| fixture.add_client(request));
        fixture.run_until(|clients| clients.iter().all(TlsStream::is_closed));
        for (client, (_, status)) in fixture.clients.iter().zip(requests) {
            let expected =
                format!("HTTP/1.1 {status}\r\nconnection: close\r\ncontent-length: 0\r\n\r\n");
            assert_eq!(String::from_utf8_lossy(&client.input), expected);
        }
    }

    #[test]
    fn idle_connections_are_bounded_in_number_and_time() {
        let mut fixture = Fixture::new();
        for _ in 0..=MAX_VISITOR_COUNT {
            fixture.add_client(b"GET");
            fixture.run_until(|clients| clients[clients.len() - 1].is_writable());
        }
        fixture.run_until(|clients| clients[0].is_closed());
        assert!(!fixture.clients[1..].iter().any(TlsStream::is_closed));
        fixture.now += REQUEST_TIMEOUT;
        fixture.run_until(|clients| clients.iter().all(|it| it.is_closed() && it.input.is_empty()));
    }
}
