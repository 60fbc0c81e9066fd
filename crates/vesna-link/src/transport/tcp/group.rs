//! The TCP connections of one session.
//!
//! The first carries everything but bulk, so a search waits neither behind bulk nor for its
//! retransmission. While bulk moves, the dialer keeps further connections open for it: TCP slows
//! down at every lost packet, so one connection cannot fill a lossy line. QUIC resends what a
//! connection that closes or stalls has not delivered.

use std::collections::BTreeSet;
use std::net::IpAddr;
use std::time::{Duration, Instant};

use rand::Rng;

use super::dial_limit::DialLimit;
use super::listener::UnclaimedStream;
use super::stream::{HandshakeTraffic, Route, TlsStream};
use super::tls::OuterTls;
use super::token::Token;
use crate::event::OfflineReason;
use crate::io::socket::Socket;
use crate::transport::datagram::Class;

/// With CUBIC, one connection carries under 3 Mbit/s at 0.5% loss and a round trip of 50 ms. See
/// `journal/tcp-transport.md`.
const MAX_BULK_STREAM_COUNT: usize = 12;

/// The further connections of all links together. With the first connections of 200 friends, the
/// dials and the unclaimed connections, that leaves a third of 1,024 descriptors.
const TOTAL_BULK_STREAM_COUNT: usize = 240;

/// How many further connections may overtake one, which otherwise counts as a replay.
const REPLAY_WINDOW_LEN: usize = 64;

/// The further connections close this long after the last bulk, before a NAT could forget them.
const BULK_STREAM_LINGER: Duration = Duration::from_secs(20);

/// A capacity probe waits for this many connections, since it measures too little on fewer.
const PROBE_STREAM_COUNT: usize = 6;

pub(crate) struct StreamGroup {
    /// Until the friend replies, one for each candidate address. Never empty.
    streams: Vec<TlsStream>,
    tls: OuterTls,
    serial: u64,
    /// The highest values of [`Token::stream_number`] that have been used. Never empty.
    stream_numbers: BTreeSet<u64>,
    /// The further connections that this node allows, and that the friend allows.
    own_limit: u8,
    pub(crate) friend_limit: u8,
    has_reply: bool,
    last_bulk_index: usize,
    /// When the next further connection opens, if one is missing and needed.
    dial_time: Option<Instant>,
}

impl StreamGroup {
    /// Sends the dial `serial` to all of `routes`. Returns `None` if none of them can be dialed.
    pub(crate) fn connect(
        now: Instant,
        routes: Vec<Route>,
        (tls, serial): (OuterTls, u64),
        socket: &mut dyn Socket,
        rng: &mut impl Rng,
    ) -> Option<Self> {
        let token = Token { serial, stream_number: 0 };
        let connect = |route| TlsStream::connect(now, route, (&tls, token), socket, rng).ok();
        let streams: Vec<_> = routes.into_iter().filter_map(connect).collect();
        (!streams.is_empty()).then(|| Self::new(streams, tls, serial))
    }

    /// Answers `stream`, in which `tls` has found the new dial `serial`.
    pub(crate) fn accept(
        now: Instant,
        stream: UnclaimedStream,
        (tls, serial): (OuterTls, u64),
    ) -> Option<Self> {
        let streams = vec![TlsStream::accept(now, stream, &tls)?];
        Some(Self { has_reply: true, ..Self::new(streams, tls, serial) })
    }

    fn new(streams: Vec<TlsStream>, tls: OuterTls, serial: u64) -> Self {
        Self {
            streams,
            tls,
            serial,
            stream_numbers: [0].into(),
            own_limit: 0,
            friend_limit: 0,
            has_reply: false,
            last_bulk_index: 0,
            dial_time: None,
        }
    }

    pub(crate) fn get_route(&self) -> &Route {
        &self.streams[0].route
    }

    pub(crate) fn get_local_ip(&self) -> Option<IpAddr> {
        self.streams[0].get_local_ip()
    }

    /// Keeps only the stream at `index`, on which the friend has replied.
    pub(crate) fn select_stream(&mut self, now: Instant, index: usize, limit: &mut DialLimit) {
        limit.record_reply(now, &self.streams[index].route, self.streams.len());
        self.streams = vec![self.streams.swap_remove(index)];
        self.has_reply = true;
    }

    /// Takes `stream` if it is a further connection of this session and no replay. Otherwise
    /// returns it.
    pub(crate) fn claim_stream(
        &mut self,
        now: Instant,
        stream: UnclaimedStream,
    ) -> Option<UnclaimedStream> {
        let is_new = self.tls.open_token(&stream.hello).is_some_and(|token| {
            matches!(self.get_route(), Route::Accepted(_))
                && token.serial == self.serial
                && self.record_stream_number(token.stream_number)
        });
        if !is_new {
            return Some(stream);
        }
        self.streams.extend(TlsStream::accept(now, stream, &self.tls));
        // The friend keeps to the limit, so the oldest is dead.
        if self.streams.len() > 1 + usize::from(self.own_limit) {
            self.streams.remove(1);
        }
        None
    }

    /// Takes this link's share of the further connections, of a node that has `tcp_link_count`
    /// links on TCP. Returns the share if it has changed, for the friend.
    pub(crate) fn update_own_limit(&mut self, tcp_link_count: usize) -> Option<u8> {
        let share = TOTAL_BULK_STREAM_COUNT / tcp_link_count.max(1);
        let limit = share.clamp(1, MAX_BULK_STREAM_COUNT) as u8;
        self.streams.truncate(1 + usize::from(limit));
        (std::mem::replace(&mut self.own_limit, limit) != limit).then_some(limit)
    }

    /// Opens the further connections that are due or closes all, if this end is the dialer.
    pub(crate) fn adjust_streams(
        &mut self,
        now: Instant,
        last_bulk_time: Instant,
        limit: &mut DialLimit,
        socket: &mut dyn Socket,
        rng: &mut impl Rng,
    ) {
        if matches!(self.get_route(), Route::Accepted(_)) {
            return;
        }
        self.dial_time = None;
        if now >= last_bulk_time + BULK_STREAM_LINGER {
            return self.streams.truncate(1);
        }
        while self.streams.len() < self.get_full_count() {
            let route = self.get_route().clone();
            self.dial_time =
                limit.get_dial_time(std::slice::from_ref(&route)).filter(|&time| now < time);
            if self.dial_time.is_some() {
                return;
            }
            limit.record_dial(now, &route);
            let stream_number = self.stream_numbers.last().map_or(0, |last| last + 1);
            self.record_stream_number(stream_number);
            let token = Token { serial: self.serial, stream_number };
            self.streams.extend(TlsStream::connect(now, route, (&self.tls, token), socket, rng));
        }
    }

    /// Returns when this end opens the next further connection, if one is missing and needed.
    pub(crate) fn get_dial_time(&self) -> Option<Instant> {
        self.dial_time
    }

    /// Returns the datagrams that have arrived on each stream, and whether more may be waiting.
    pub(crate) fn receive(&mut self, now: Instant) -> (Vec<Vec<Vec<u8>>>, bool) {
        if self.has_reply {
            self.streams.extract_if(1.., |stream| stream.is_closed()).for_each(drop);
        }
        let mut has_more = false;
        let read_stream = |stream: &mut TlsStream| {
            has_more |= stream.advance(now);
            stream.take_datagrams()
        };
        (self.streams.iter_mut().map(read_stream).collect(), has_more)
    }

    /// Returns the traffic of each stream's handshakes since the last call.
    pub(crate) fn take_handshake_traffic(&mut self) -> impl Iterator<Item = HandshakeTraffic> {
        self.streams.iter_mut().map(|stream| std::mem::take(&mut stream.handshake_traffic))
    }

    /// Sends `datagram`, and returns the IP bytes that this takes.
    pub(crate) fn send(&mut self, now: Instant, datagram: &[u8], class: Class) -> usize {
        let count = self.streams.len();
        let indices = match class {
            _ if !self.has_reply => 0..count,
            Class::Priority | Class::Handshake { .. } | Class::Trial => 0..1,
            Class::Bulk => {
                self.last_bulk_index = self.select_bulk_stream();
                self.last_bulk_index..self.last_bulk_index + 1
            }
        };
        let mut ip_len = 0;
        for stream in &mut self.streams[indices] {
            stream.send_datagram(now, datagram);
            // A dial leaves only if its connection succeeds.
            ip_len += usize::from(self.has_reply) * stream.route.count_ip_bytes(datagram.len());
        }
        ip_len
    }

    pub(crate) fn get_timeout(&self) -> Option<Instant> {
        self.streams.iter().filter_map(TlsStream::get_timeout).min()
    }

    /// Returns whether a connection on `route` is open, or still connecting.
    pub(crate) fn has_route(&self, route: &Route) -> bool {
        self.streams.iter().any(|stream| stream.route == *route && !stream.is_closed())
    }

    pub(crate) fn count_streams(&self) -> usize {
        self.streams.len()
    }

    pub(crate) fn is_bulk_ready(&self) -> bool {
        self.streams[self.select_bulk_stream()].is_writable()
    }

    pub(crate) fn is_probe_ready(&self) -> bool {
        let mut established = self.streams.iter().filter(|stream| stream.is_established());
        established.clone().count() >= self.get_full_count().clamp(2, PROBE_STREAM_COUNT)
            && established.all(TlsStream::is_writable)
    }

    /// Returns whether the friend has completed TLS on a connection that is still open.
    pub(crate) fn is_established(&self) -> bool {
        self.streams.iter().any(TlsStream::is_established)
    }

    pub(crate) fn is_closed(&self) -> bool {
        let count = if self.has_reply { 1 } else { self.streams.len() };
        self.streams[..count].iter().all(TlsStream::is_closed)
    }

    /// Returns the proxy's fault, if every stream has failed by one.
    pub(crate) fn diagnose_proxy(&self) -> Option<OfflineReason> {
        let reasons: Option<Vec<_>> = self.streams.iter().map(TlsStream::diagnose_proxy).collect();
        reasons?.pop()
    }

    fn get_full_count(&self) -> usize {
        1 + usize::from(self.own_limit.min(self.friend_limit))
    }

    /// Returns whether `stream_number` is new.
    fn record_stream_number(&mut self, stream_number: u64) -> bool {
        let numbers = &mut self.stream_numbers;
        let is_new = numbers.first() < Some(&stream_number) && numbers.insert(stream_number);
        if numbers.len() > REPLAY_WINDOW_LEN {
            numbers.pop_first();
        }
        is_new
    }

    /// Returns the next further connection in turn that is writable, or else any. Bulk uses the
    /// first connection only while there is no other.
    fn select_bulk_stream(&self) -> usize {
        let (count, start) = (self.streams.len(), self.last_bulk_index + 1);
        let indices = (start..start + count)
            .map(|index| index % count)
            .filter(|&index| index > 0 && self.streams[index].is_established());
        indices.min_by_key(|&index| !self.streams[index].is_writable()).unwrap_or(0)
    }
}
