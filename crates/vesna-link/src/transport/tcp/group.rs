//! The TCP connections of one session.
//!
//! The first carries everything but bulk, so a search waits neither behind bulk nor for its
//! retransmission. While bulk moves, the dialer keeps further connections open for it: TCP slows
//! down at every lost packet, so one connection cannot fill a lossy line. QUIC resends what a
//! connection that closes or stalls has not delivered.

use std::time::{Duration, Instant};

use super::stream::{Route, TlsStream};
use super::tls::OuterTls;
use crate::io::socket::Socket;
use crate::transport::carrier::Class;

/// With CUBIC, one connection carries under 3 Mbit/s at 0.5% loss and a round trip of 50 ms. See
/// `journal/tcp-transport.md`.
const MAX_STREAM_COUNT: usize = 13;

/// The further connections close this long after the last bulk, before a NAT could forget them.
const BULK_STREAM_LINGER: Duration = Duration::from_secs(20);

/// The least time between two attempts to open the further connections.
const REDIAL_INTERVAL: Duration = Duration::from_secs(5);

pub(crate) struct StreamGroup {
    /// Until the friend replies, one for each candidate address. Never empty.
    streams: Vec<TlsStream>,
    has_reply: bool,
    last_bulk_index: usize,
    last_dial_time: Option<Instant>,
}

impl StreamGroup {
    /// Dials all of `routes`. Returns `None` if none of them can be dialed.
    pub(crate) fn connect(
        now: Instant,
        routes: Vec<Route>,
        tls: &OuterTls,
        socket: &mut dyn Socket,
    ) -> Option<Self> {
        let streams: Vec<_> = routes
            .into_iter()
            .filter_map(|route| TlsStream::connect(now, route, tls, socket).ok())
            .collect();
        (!streams.is_empty()).then_some(Self {
            streams,
            has_reply: false,
            last_bulk_index: 0,
            last_dial_time: None,
        })
    }

    pub(crate) fn accept(stream: TlsStream) -> Self {
        Self { streams: vec![stream], has_reply: true, last_bulk_index: 0, last_dial_time: None }
    }

    pub(crate) fn get_route(&self) -> &Route {
        &self.streams[0].route
    }

    /// Keeps only the stream at `index`, on which the friend has replied.
    pub(crate) fn select_stream(&mut self, index: usize) {
        self.streams = vec![self.streams.swap_remove(index)];
        self.has_reply = true;
    }

    /// Adds a connection that the friend has dialed. If there are too many, the oldest is dead.
    pub(crate) fn add_stream(&mut self, stream: TlsStream) {
        if self.streams.len() == MAX_STREAM_COUNT {
            self.streams.remove(1);
        }
        self.streams.push(stream);
    }

    /// Opens or closes the further connections, if this end is the dialer.
    pub(crate) fn adjust_streams(
        &mut self,
        now: Instant,
        last_bulk_time: Instant,
        tls: &OuterTls,
        socket: &mut dyn Socket,
    ) {
        let route = self.get_route().clone();
        let missing_count = MAX_STREAM_COUNT.saturating_sub(self.streams.len());
        if matches!(route, Route::Accepted(_)) {
            return;
        }
        if now >= last_bulk_time + BULK_STREAM_LINGER {
            self.streams.truncate(1);
        } else if missing_count > 0
            && self.last_dial_time.is_none_or(|time| now >= time + REDIAL_INTERVAL)
        {
            self.last_dial_time = Some(now);
            let connect = |_| TlsStream::connect(now, route.clone(), tls, socket).ok();
            self.streams.extend((0..missing_count).filter_map(connect));
        }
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

    /// Sends `datagram`, and returns the IP bytes that this takes.
    pub(crate) fn send(&mut self, now: Instant, datagram: &[u8], class: Class) -> usize {
        let count = self.streams.len();
        let indices = match class {
            _ if !self.has_reply => 0..count,
            // The listener assigns a new connection to this link by its first datagram.
            Class::Priority => self.find_new_stream().map_or(0..1, |index| index..index + 1),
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

    /// Returns whether a connection waits for its first datagram, which must be a masked one.
    pub(crate) fn has_new_stream(&self) -> bool {
        self.find_new_stream().is_some()
    }

    pub(crate) fn is_bulk_ready(&self) -> bool {
        self.streams[self.select_bulk_stream()].is_writable()
    }

    pub(crate) fn is_complete_and_writable(&self) -> bool {
        let is_usable = |stream: &TlsStream| stream.is_identified && stream.is_writable();
        self.streams.len() == MAX_STREAM_COUNT && self.streams.iter().all(is_usable)
    }

    pub(crate) fn is_closed(&self) -> bool {
        let count = if self.has_reply { 1 } else { self.streams.len() };
        self.streams[..count].iter().all(TlsStream::is_closed)
    }

    pub(crate) fn is_proxy_silent(&self) -> bool {
        self.streams.iter().all(TlsStream::is_proxy_silent)
    }

    fn find_new_stream(&self) -> Option<usize> {
        self.streams.iter().position(|stream| !stream.is_identified && stream.is_writable())
    }

    /// Returns the next further connection in turn that is writable, or else any. Bulk uses the
    /// first connection only while there is no other.
    fn select_bulk_stream(&self) -> usize {
        let (count, start) = (self.streams.len(), self.last_bulk_index + 1);
        let indices = (start..start + count).map(|index| index % count).filter(|&index| {
            index > 0 && self.streams[index].is_identified && !self.streams[index].is_closed()
        });
        indices.min_by_key(|&index| !self.streams[index].is_writable()).unwrap_or(0)
    }
}
