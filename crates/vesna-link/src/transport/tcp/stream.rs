//! One TCP connection: an optional SOCKS5 handshake, TLS, and in it datagrams that each follow a
//! big-endian 16-bit length.

use std::io::{self, Read, Write};
use std::net::SocketAddr;
use std::time::{Duration, Instant};

use rustls::pki_types::ServerName;
use rustls::{ClientConnection, Connection, ServerConnection};

use super::socks::SocksHandshake;
use super::tls::OuterTls;
use crate::friend::address::Address;
use crate::io::socket::{ByteStream, Socket};

/// A stream that cannot send for this long is closed. Its handshakes count as that, and a proxy
/// such as Tor may need most of this time for them.
pub(crate) const STALL_TIMEOUT: Duration = Duration::from_secs(10);

const PREFIX_LEN: usize = 2;

/// One call reads about this much at most, so that one stream cannot keep the node from sending.
const MAX_READ_LEN: usize = 256 << 10;

/// The header, content type and tag of a TLS 1.3 record.
const RECORD_OVERHEAD: usize = 22;
const MAX_SEGMENT_LEN: usize = 1448;

/// Where a stream leads, and who dialed it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) enum Route {
    Accepted(SocketAddr),
    Dialed(SocketAddr),
    Proxied { proxy: SocketAddr, target: Address },
}

pub(crate) struct TlsStream {
    pub(crate) route: Route,
    io: Box<dyn ByteStream>,
    socks: Option<SocksHandshake>,
    tls: Connection,
    /// Plaintext that has not been taken yet.
    pub(super) input: Vec<u8>,
    /// Since when the stream has been unable to take more data.
    blocked_time: Option<Instant>,
    is_closed: bool,
    /// Whether the listener can tell which link the stream belongs to.
    pub(super) is_identified: bool,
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
        let len = PREFIX_LEN + len + RECORD_OVERHEAD;
        len + len.div_ceil(MAX_SEGMENT_LEN) * if self.get_next_hop().is_ipv4() { 52 } else { 72 }
    }
}

impl TlsStream {
    pub(crate) fn connect(
        now: Instant,
        route: Route,
        tls: &OuterTls,
        socket: &mut dyn Socket,
    ) -> io::Result<Self> {
        let io = socket.connect_tcp(route.get_next_hop())?;
        // With an IP address as the name, no server name is sent, as in a browser.
        let name = ServerName::from(route.get_next_hop().ip());
        let tls = ClientConnection::new(tls.get_client_config(), name).map_err(io::Error::other)?;
        Ok(Self::new(now, route, io, tls.into()))
    }

    pub(super) fn accept(
        now: Instant,
        tls: &OuterTls,
        socket: &mut dyn Socket,
    ) -> io::Result<Self> {
        let (io, source) = socket.accept_tcp()?;
        let tls = ServerConnection::new(tls.get_server_config()).map_err(io::Error::other)?;
        Ok(Self::new(now, Route::Accepted(source), io, tls.into()))
    }

    fn new(now: Instant, route: Route, io: Box<dyn ByteStream>, mut tls: Connection) -> Self {
        // The link's window bounds what is written.
        tls.set_buffer_limit(None);
        let (socks, is_identified) = match &route {
            Route::Accepted(_) => (None, true),
            Route::Dialed(_) => (None, false),
            Route::Proxied { target, .. } => (Some(SocksHandshake::new(target)), false),
        };
        let blocked_time = Some(now);
        Self {
            route,
            io,
            socks,
            tls,
            input: Vec::new(),
            blocked_time,
            is_closed: false,
            is_identified,
        }
    }

    pub(super) fn is_closed(&self) -> bool {
        self.is_closed
    }

    /// Returns whether a datagram would go straight to the kernel.
    pub(super) fn is_writable(&self) -> bool {
        self.blocked_time.is_none() && !self.is_closed
    }

    /// Returns whether the stream goes through a proxy that has not answered.
    pub(super) fn is_proxy_silent(&self) -> bool {
        self.socks.as_ref().is_some_and(|socks| !socks.is_greeted())
    }

    /// Reads and writes what it can. Returns whether more may be waiting to be read.
    pub(super) fn advance(&mut self, now: Instant) -> bool {
        let result = if self.is_closed { Ok(()) } else { self.read() };
        self.record_result(&result);
        self.flush(now);
        self.is_closed |= self.blocked_time.is_some_and(|time| now >= time + STALL_TIMEOUT);
        result.is_ok() && !self.is_closed
    }

    pub(super) fn send_datagram(&mut self, now: Instant, datagram: &[u8]) {
        self.is_identified = true;
        self.send_plaintext(now, &[&(datagram.len() as u16).to_be_bytes(), datagram].concat());
    }

    /// Sends `bytes` as one TLS record.
    pub(super) fn send_plaintext(&mut self, now: Instant, bytes: &[u8]) {
        let result = self.tls.writer().write_all(bytes);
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

    fn read(&mut self) -> io::Result<()> {
        if let Some(socks) = &mut self.socks {
            socks.advance(&mut self.io)?;
            self.socks = None;
        }
        let mut read_len = 0;
        while read_len < MAX_READ_LEN {
            match self.tls.read_tls(&mut self.io)? {
                0 => return Err(io::ErrorKind::UnexpectedEof.into()),
                len => read_len += len,
            }
            let state = self.tls.process_new_packets().map_err(io::Error::other)?;
            let start = self.input.len();
            self.input.resize(start + state.plaintext_bytes_to_read(), 0);
            self.tls.reader().read_exact(&mut self.input[start..])?;
        }
        Ok(())
    }

    fn flush(&mut self, now: Instant) {
        while self.socks.is_none() && self.tls.wants_write() {
            let result = self.tls.write_tls(&mut self.io);
            self.record_result(&result);
            if !result.is_ok_and(|len| len > 0) {
                break;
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
pub(super) fn split_datagram(input: &[u8]) -> Option<(&[u8], &[u8])> {
    let (&prefix, rest) = input.split_first_chunk::<PREFIX_LEN>()?;
    rest.split_at_checked(u16::from_be_bytes(prefix).into())
}
