//! One TCP connection: an optional SOCKS5 handshake, TLS, and in it datagrams that each follow a
//! big-endian 16-bit length.

use std::io::{self, Read, Write};
use std::net::{IpAddr, SocketAddr};
use std::time::{Duration, Instant};

use rand::Rng;
use rustls::Connection;

use super::listener::UnclaimedStream;
use super::socks::SocksHandshake;
use super::tls::OuterTls;
use super::token::Token;
use crate::event::OfflineReason;
use crate::friend::address::Address;
use crate::friend::proxy::Credentials;
use crate::io::socket::{ByteStream, Socket};

/// A stream that cannot send for this long is closed. Each of its handshakes counts as that.
pub(crate) const STALL_TIMEOUT: Duration = Duration::from_secs(10);

/// How long a proxy that has answered may take to connect. Tor builds a circuit first.
pub(crate) const PROXY_TIMEOUT: Duration = Duration::from_secs(60);

const PREFIX_LEN: usize = 2;

/// One call reads about this much at most, so that one stream cannot keep the node from sending.
const MAX_READ_LEN: usize = 256 << 10;

/// The header, content type and tag of a TLS 1.3 record.
const RECORD_OVERHEAD: usize = 22;
const MAX_SEGMENT_LEN: usize = 1448;

/// The segments without data that each end sends to open and close a connection.
const CONTROL_SEGMENT_COUNT: usize = 4;

/// A dialer's `ChangeCipherSpec` and `Finished`, which may share a write or a read with datagrams.
const LAST_FLIGHT_LEN: usize = 80;

/// The IP bytes of TCP's and TLS's handshakes.
#[derive(Default)]
pub(crate) struct HandshakeTraffic {
    pub(crate) sent_len: usize,
    pub(crate) received_len: usize,
}

/// Where a stream leads, and who dialed it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) enum Route {
    Accepted(SocketAddr),
    Dialed(SocketAddr),
    Proxied { proxy: SocketAddr, credentials: Option<Credentials>, target: Address },
}

pub(super) struct TlsStream {
    pub(super) route: Route,
    io: Box<dyn ByteStream>,
    socks: Option<SocksHandshake>,
    /// The rest of a dialer's first record, which precedes the output of `tls`.
    unsent_hello: Vec<u8>,
    tls: Connection,
    /// Plaintext that has not been taken yet.
    input: Vec<u8>,
    /// Since when the stream has been unable to take more data.
    blocked_time: Option<Instant>,
    is_closed: bool,
    /// What has not been added to the count of traffic yet.
    pub(super) handshake_traffic: HandshakeTraffic,
}

impl Route {
    /// Returns the address of the TCP connection's other end.
    pub(crate) fn get_next_hop(&self) -> SocketAddr {
        let (Self::Accepted(address)
        | Self::Dialed(address)
        | Self::Proxied { proxy: address, .. }) = self;
        *address
    }

    /// Returns the IP bytes that a datagram of `len` bytes takes, without TCP's acknowledgments.
    pub(crate) fn count_ip_bytes(&self, len: usize) -> usize {
        self.count_segment_bytes(PREFIX_LEN + len + RECORD_OVERHEAD)
    }

    /// Returns the IP bytes of the segments for `len` bytes of a stream.
    fn count_segment_bytes(&self, len: usize) -> usize {
        len + len.div_ceil(MAX_SEGMENT_LEN) * self.get_header_len()
    }

    fn get_header_len(&self) -> usize {
        if self.get_next_hop().is_ipv4() { 52 } else { 72 }
    }
}

impl TlsStream {
    pub(super) fn connect(
        now: Instant,
        route: Route,
        (tls, token): (&OuterTls, Token),
        socket: &mut dyn Socket,
        rng: &mut impl Rng,
    ) -> io::Result<Self> {
        let io = socket.connect_tcp(route.get_next_hop())?;
        let (client, hello) = tls.create_client(route.get_next_hop().ip(), token, rng)?;
        let mut stream = Self::new(now, route, io, client.into(), hello);
        // The SYN leaves whether or not the connection succeeds.
        stream.handshake_traffic.sent_len = stream.route.get_header_len();
        stream.advance(now);
        Ok(stream)
    }

    /// Answers `stream`, whose token `tls` has opened.
    pub(super) fn accept(now: Instant, stream: UnclaimedStream, tls: &OuterTls) -> Option<Self> {
        let server = tls.create_server(&stream.hello).ok()?;
        let route = Route::Accepted(stream.source);
        let mut accepted = Self::new(now, route, stream.io, server.into(), Vec::new());
        accepted.handshake_traffic.received_len =
            accepted.route.count_segment_bytes(stream.hello.len());
        Some(accepted)
    }

    fn new(
        now: Instant,
        route: Route,
        io: Box<dyn ByteStream>,
        mut tls: Connection,
        unsent_hello: Vec<u8>,
    ) -> Self {
        // The link's window bounds what is written.
        tls.set_buffer_limit(None);
        let socks = match &route {
            Route::Accepted(_) | Route::Dialed(_) => None,
            Route::Proxied { target, credentials, .. } => {
                Some(SocksHandshake::new(target, credentials.clone()))
            }
        };
        let (input, blocked_time) = (Vec::new(), Some(now));
        Self {
            route,
            io,
            socks,
            unsent_hello,
            tls,
            input,
            blocked_time,
            is_closed: false,
            handshake_traffic: HandshakeTraffic::default(),
        }
    }

    /// Returns whether the handshakes are complete, and the stream is still open.
    pub(super) fn is_established(&self) -> bool {
        !self.tls.is_handshaking() && !self.is_closed
    }

    /// Returns when the stream is closed unless it makes progress.
    pub(super) fn get_timeout(&self) -> Option<Instant> {
        let is_proxy_connecting = self.socks.as_ref().is_some_and(SocksHandshake::is_connecting);
        let timeout = if is_proxy_connecting { PROXY_TIMEOUT } else { STALL_TIMEOUT };
        self.blocked_time.filter(|_| !self.is_closed).map(|time| time + timeout)
    }

    pub(super) fn is_closed(&self) -> bool {
        self.is_closed
    }

    /// Returns whether a datagram would go straight to the kernel.
    pub(super) fn is_writable(&self) -> bool {
        self.blocked_time.is_none() && !self.is_closed
    }

    /// Returns why the stream's proxy has not connected, if that is the proxy's fault.
    pub(super) fn diagnose_proxy(&self) -> Option<OfflineReason> {
        self.socks.as_ref()?.diagnose_failure()
    }

    /// Reads and writes what it can. Returns whether more may be waiting to be read.
    pub(super) fn advance(&mut self, now: Instant) -> bool {
        let result = if self.is_closed { Ok(()) } else { self.read(now) };
        self.record_result(&result);
        self.flush(now);
        self.is_closed |= self.get_timeout().is_some_and(|timeout| now >= timeout);
        result.is_ok() && !self.is_closed
    }

    pub(super) fn send_datagram(&mut self, now: Instant, datagram: &[u8]) {
        let record = [&(datagram.len() as u16).to_be_bytes(), datagram].concat();
        let result = self.tls.writer().write_all(&record);
        self.record_result(&result);
        self.flush(now);
    }

    /// Removes the datagrams that are complete from the input.
    pub(super) fn take_datagrams(&mut self) -> Vec<Vec<u8>> {
        let (mut datagrams, mut rest) = (Vec::new(), &self.input[..]);
        while let Some((datagram, tail)) = split_datagram(rest) {
            datagrams.push(datagram.to_vec());
            rest = tail;
        }
        self.input = rest.to_vec();
        datagrams
    }

    pub(super) fn get_local_ip(&self) -> Option<IpAddr> {
        self.io.get_local_ip()
    }

    fn read(&mut self, now: Instant) -> io::Result<()> {
        if let Some(socks) = &mut self.socks {
            socks.advance(&mut *self.io)?;
            (self.socks, self.blocked_time) = (None, Some(now));
        }
        while !self.unsent_hello.is_empty() {
            let len = self.io.write(&self.unsent_hello)?;
            self.unsent_hello = self.unsent_hello.split_off(len);
            self.handshake_traffic.sent_len += self.route.count_segment_bytes(len);
        }
        let mut read_len = 0;
        while read_len < MAX_READ_LEN {
            let len = self.tls.read_tls(&mut self.io)?;
            if len == 0 {
                return Err(io::ErrorKind::UnexpectedEof.into());
            }
            read_len += len;
            let was_handshaking = self.tls.is_handshaking();
            let state = self.tls.process_new_packets().map_err(io::Error::other)?;
            if was_handshaking {
                self.record_handshake_read(len);
            }
            let start = self.input.len();
            self.input.resize(start + state.plaintext_bytes_to_read(), 0);
            self.tls.reader().read_exact(&mut self.input[start..])?;
        }
        Ok(())
    }

    /// Counts a read of `len` bytes, and the parts of a fixed length if it has ended the handshake.
    fn record_handshake_read(&mut self, len: usize) {
        let HandshakeTraffic { sent_len, received_len } = &mut self.handshake_traffic;
        let is_dialer = !matches!(self.route, Route::Accepted(_));
        if is_dialer {
            *received_len += self.route.count_segment_bytes(len);
        }
        if !self.tls.is_handshaking() {
            let control_len = CONTROL_SEGMENT_COUNT * self.route.get_header_len();
            *sent_len += control_len;
            *received_len += control_len;
            *if is_dialer { sent_len } else { received_len } +=
                self.route.count_segment_bytes(LAST_FLIGHT_LEN);
        }
    }

    fn flush(&mut self, now: Instant) {
        while self.socks.is_none() && self.tls.wants_write() {
            let result = self.tls.write_tls(&mut self.io);
            self.record_result(&result);
            let Ok(len @ 1..) = result else { break };
            if self.tls.is_handshaking() {
                self.handshake_traffic.sent_len += self.route.count_segment_bytes(len);
            }
            self.blocked_time = self.blocked_time.filter(|_| self.tls.is_handshaking());
        }
        let is_blocked = self.tls.wants_write() || self.tls.is_handshaking();
        self.blocked_time = is_blocked.then(|| self.blocked_time.unwrap_or(now));
    }

    fn record_result<T>(&mut self, result: &io::Result<T>) {
        self.is_closed |=
            result.as_ref().is_err_and(|error| error.kind() != io::ErrorKind::WouldBlock);
    }
}

impl Drop for TlsStream {
    fn drop(&mut self) {
        if !self.tls.is_handshaking() {
            self.tls.send_close_notify();
            // The connection ends whether or not the alert fits the kernel's buffer.
            let _ = self.tls.write_tls(&mut self.io);
        }
    }
}

/// Returns the datagram at the start of `input` and what follows it, if it is complete.
fn split_datagram(input: &[u8]) -> Option<(&[u8], &[u8])> {
    let (&prefix, rest) = input.split_first_chunk::<PREFIX_LEN>()?;
    rest.split_at_checked(u16::from_be_bytes(prefix).into())
}
