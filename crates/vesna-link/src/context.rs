//! The state that all of a node's links share.

use std::collections::VecDeque;
use std::net::SocketAddr;
use std::ops::RangeInclusive;
use std::time::{Duration, Instant};

use rand::rngs::StdRng;

use crate::congestion::uplink::Uplink;
use crate::event::{Event, Stats};
use crate::io::socket::{SendBatch, Socket};
use crate::transport::quic::session::Session;
use crate::transport::quic::tls::TlsIdentity;

pub(crate) struct Context {
    pub(crate) identity: TlsIdentity,
    /// The wire versions that this node speaks.
    pub(crate) versions: RangeInclusive<u8>,
    /// Tells this process from others with the same identity.
    pub(crate) instance: u64,
    pub(crate) rng: StdRng,
    pub(crate) events: VecDeque<Event>,
    pub(crate) uplink: Uplink,
    pub(crate) stats: Stats,
    /// Closed sessions whose last packet has not been sent yet.
    pub(crate) closed_sessions: Vec<Session>,
    /// Set when a link has come up or gone down, or when any address has changed.
    pub(crate) is_topology_changed: bool,
    /// When a bulk message last moved in either direction.
    pub(crate) last_bulk_time: Option<Instant>,
    /// An instant and the wall clock at that instant.
    pub(crate) clock: (Instant, Duration),
    /// Scratch space for QUIC packets, and for the datagrams made of them.
    pub(crate) buffers: [Vec<u8>; 2],
}

impl Context {
    /// Sends `batch`, charges the uplink, and returns the IP bytes.
    pub(crate) fn send_batch(&mut self, socket: &mut dyn Socket, batch: &SendBatch<'_>) -> usize {
        if batch.contents.is_empty() {
            return 0;
        }
        if let Err(error) = socket.send(batch) {
            tracing::trace!(kind = %error.kind(), "failed to send a batch");
        }
        let ip_len = count_ip_bytes(batch.destination, batch.contents.len(), batch.segment_len);
        self.uplink.charge(ip_len);
        self.stats.sent_bytes += ip_len as u64;
        ip_len
    }

    /// Returns a serial number above `last`. It follows the wall clock, in microseconds, so that it
    /// also grows across a restart that lost `last`. The two friends' clocks are never compared.
    pub(crate) fn get_next_serial(&self, now: Instant, last: u64) -> u64 {
        let unix_time = self.clock.1 + now.saturating_duration_since(self.clock.0);
        last.saturating_add(1).max(unix_time.as_micros() as u64)
    }
}

/// Returns the length of a batch with its IP and UDP headers.
pub(crate) fn count_ip_bytes(address: SocketAddr, len: usize, segment_len: usize) -> usize {
    len + len.div_ceil(segment_len) * if address.is_ipv4() { 28 } else { 48 }
}
