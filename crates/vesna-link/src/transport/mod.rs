//! Carries messages to one friend.
//!
//! A [`connection::Connection`] schedules messages onto a [`quic::session::Session`], whose
//! datagrams a [`carrier::Carrier`] takes over UDP or [`tcp`].

pub(crate) mod carrier;
pub(crate) mod connection;
pub(crate) mod datagram;
pub(crate) mod quic;
pub(crate) mod signal;
pub(crate) mod tcp;

use std::collections::VecDeque;
use std::ops::RangeInclusive;
use std::time::{Duration, Instant};

use rand::rngs::StdRng;

use crate::congestion::uplink::Uplink;
use crate::event::{Event, Stats};
use crate::friend::proxy::Proxy;
use quic::packet_pool::PacketPool;
use quic::session::Session;
use quic::tls::TlsIdentity;
use tcp::dial_limit::DialLimit;

fn create_crypto_provider() -> rustls::crypto::CryptoProvider {
    #[allow(
        deprecated,
        reason = "ring has no post-quantum key exchange; see docs/internals/links.md"
    )]
    rustls::crypto::ring::default_provider()
}

/// The state that all of a node's links share.
pub(crate) struct Context {
    pub(crate) identity: TlsIdentity,
    /// The links that run on TCP, and the TCP connections of all handshakes.
    pub(crate) tcp_link_count: usize,
    pub(crate) handshake_stream_count: usize,
    pub(crate) dial_limit: DialLimit,
    /// The SOCKS5 proxy for the friends that have none of their own. With one, UDP is not used.
    pub(crate) proxy: Option<Proxy>,
    /// Whether friends with a proxy may connect through an onion service on this machine.
    pub(crate) has_onion_service: bool,
    /// Whether traffic is scarce, so that offline friends are dialed rarely.
    pub(crate) is_metered: bool,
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
    /// Whether work is waiting, so that the next iteration must not sleep.
    pub(crate) is_iteration_due: bool,
    /// When a bulk message last moved in either direction.
    pub(crate) last_bulk_time: Option<Instant>,
    /// An instant and the wall clock at that instant.
    pub(crate) clock: (Instant, Duration),
    /// Scratch space for QUIC packets, and for the datagrams made of them.
    pub(crate) buffers: [Vec<u8>; 2],
    pub(crate) packet_pool: PacketPool,
}

impl Context {
    /// Returns the wall clock at `now`, in Unix microseconds. It never goes back in one process.
    pub(crate) fn get_unix_micros(&self, now: Instant) -> u64 {
        (self.clock.1 + now.saturating_duration_since(self.clock.0)).as_micros() as u64
    }
}
