//! One QUIC connection, reduced to encryption, loss recovery and streams.
//!
//! Each connection has a private endpoint and a constant placeholder address: the mask selects the
//! connection, so packets need no connection ID, and addresses are tracked outside. QUIC's
//! congestion control and pacing are off; the caller decides when to poll for packets.

use std::any::Any;
use std::net::{IpAddr, Ipv4Addr, SocketAddr};
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::BytesMut;
use quinn_proto::congestion::{Controller, ControllerFactory};
use quinn_proto::{
    AckFrequencyConfig, ClientConfig, Connection, DatagramEvent, Endpoint, EndpointConfig,
    MtuDiscoveryConfig, RandomConnectionIdGenerator, RttEstimator, ServerConfig, TransportConfig,
};
use rand::Rng;
use rustls::pki_types::CertificateDer;

use super::envelope::MAX_UNSPLIT_LEN;
use super::framing::MAX_STREAM_COUNT;
use super::lengths::{TCP_MTUS, sample_mtus};
use super::tls::TlsIdentity;
use crate::event::Transport;
use crate::friend::identity::{Fingerprint, generate_bytes};

/// The most unread data that a friend can make this node hold.
const RECEIVE_WINDOW: u32 = 4 << 20;

const PLACEHOLDER_ADDRESS: SocketAddr = SocketAddr::new(IpAddr::V4(Ipv4Addr::LOCALHOST), 1);

/// On TCP, a packet counts as lost after this many later packets or round trips. Anything less is
/// one TCP connection that retransmits while the others go on.
const TCP_LOSS_THRESHOLDS: (u32, f32) = (128, 8.0);

fn build_transport_config(transport: Transport, rng: &mut impl Rng) -> TransportConfig {
    let mut acks = AckFrequencyConfig::default();
    acks.ack_eliciting_threshold(0u32.into()).max_ack_delay(Some(Duration::from_millis(25)));
    let [base_mtu, target_mtu] = sample_mtus(transport, rng);
    let mut discovery = MtuDiscoveryConfig::default();
    // With this `minimum_change`, only `target_mtu` is probed. A binary search has a pattern.
    discovery
        .upper_bound(target_mtu)
        .minimum_change(target_mtu - base_mtu)
        .black_hole_cooldown(Duration::from_secs(5));
    let mut config = TransportConfig::default();
    config
        .max_concurrent_bidi_streams(0u32.into())
        .max_concurrent_uni_streams(MAX_STREAM_COUNT.into())
        .send_fairness(false)
        .max_idle_timeout(None)
        .receive_window(RECEIVE_WINDOW.into())
        .stream_receive_window((RECEIVE_WINDOW / 4).into())
        .datagram_receive_buffer_size(None)
        .initial_rtt(Duration::from_millis(100))
        .allow_spin(false)
        .ack_frequency_config(Some(acks))
        .initial_mtu(base_mtu)
        .min_mtu(base_mtu)
        .mtu_discovery_config((target_mtu > base_mtu).then_some(discovery))
        .congestion_controller_factory(Arc::new(AckCounters { base_mtu, ..Default::default() }));
    if transport == Transport::Tcp {
        config.packet_threshold(TCP_LOSS_THRESHOLDS.0).time_threshold(TCP_LOSS_THRESHOLDS.1);
    }
    config
}

/// A connection and its endpoint.
pub(crate) struct Quic {
    endpoint: Endpoint,
    /// `None` until a listener has received its first complete datagram.
    pub(crate) connection: Option<Connection>,
}

impl Quic {
    /// Creates one end of a connection that only the key with `fingerprint` can complete.
    pub(crate) fn new(
        now: Instant,
        identity: &TlsIdentity,
        fingerprint: Option<Fingerprint>,
        is_dialer: bool,
        transport: Transport,
        rng: &mut impl Rng,
    ) -> Self {
        let transport = Arc::new(build_transport_config(transport, rng));
        let mut config = EndpointConfig::default();
        config.cid_generator(|| Box::new(RandomConnectionIdGenerator::new(0)));
        config.max_udp_payload_size(*TCP_MTUS.end()).expect("the length is in QUIC's range");
        let mut endpoint = Endpoint::new(Arc::new(config), None, true, Some(generate_bytes(rng)));
        let mut connection = None;
        if is_dialer {
            let mut client = ClientConfig::new(Arc::new(identity.build_client_config(fingerprint)));
            client.transport_config(transport);
            let result = endpoint.connect(now, client, PLACEHOLDER_ADDRESS, "friend");
            connection = result.ok().map(|(_, connection)| connection);
        } else {
            let tls = Arc::new(identity.build_server_config(fingerprint));
            let mut server = ServerConfig::with_crypto(tls);
            server.transport_config(transport).migration(false);
            endpoint.set_server_config(Some(Arc::new(server)));
        }
        Self { endpoint, connection }
    }

    /// Returns the length of a full packet.
    pub(crate) fn get_mtu(&self) -> usize {
        self.connection.as_ref().map_or(1200, Connection::current_mtu).into()
    }

    /// Processes a datagram. Returns whether it was authentic and not a duplicate.
    pub(crate) fn handle_datagram(&mut self, now: Instant, datagram: BytesMut) -> bool {
        // The endpoint's own responses, such as version negotiation, are never sent.
        let response = &mut Vec::new();
        let event = self.endpoint.handle(now, PLACEHOLDER_ADDRESS, None, None, datagram, response);
        match (event, &mut self.connection) {
            (Some(DatagramEvent::ConnectionEvent(_, event)), Some(connection)) => {
                let frame_count = count_received_frames(connection);
                connection.handle_event(event);
                count_received_frames(connection) != frame_count
            }
            (Some(DatagramEvent::NewConnection(incoming)), None) => {
                let accepted = self.endpoint.accept(incoming, now, response, None);
                self.connection = accepted.ok().map(|(_, connection)| connection);
                self.connection.is_some()
            }
            (Some(DatagramEvent::NewConnection(incoming)), Some(_)) => {
                self.endpoint.ignore(incoming);
                false
            }
            _ => false,
        }
    }

    /// Returns the fingerprint of the other end's key, once it has proved to hold that key.
    pub(crate) fn get_peer_fingerprint(&self) -> Option<Fingerprint> {
        let connection = self.connection.as_ref()?;
        if connection.is_handshaking() || connection.is_closed() {
            return None;
        }
        let keys = connection.crypto_session().peer_identity()?;
        Some(Fingerprint::from_spki(keys.downcast_ref::<Vec<CertificateDer<'_>>>()?.first()?))
    }

    pub(crate) fn get_ack_counters(&self) -> AckCounters {
        let controller = self.connection.as_ref().map(|quic| quic.congestion_state().clone_box());
        let counters = controller.and_then(|controller| controller.into_any().downcast().ok());
        counters.map_or_else(AckCounters::default, |counters| *counters)
    }
}

fn count_received_frames(connection: &Connection) -> u64 {
    let frames = connection.stats().frame_rx;
    frames.stream + frames.acks + frames.ping + frames.crypto
}

/// A congestion controller that only counts.
#[derive(Clone, Copy, Default)]
pub(crate) struct AckCounters {
    pub(crate) sent_bytes: u64,
    pub(crate) acked_bytes: u64,
    pub(crate) lost_bytes: u64,
    /// The part of `lost_bytes` that was declared lost in amounts above [`MAX_UNSPLIT_LEN`].
    pub(crate) long_lost_bytes: u64,
    /// When the latest lost packet left.
    pub(crate) lost_send_time: Option<Instant>,
    /// When the latest acknowledged packet of at least `base_mtu` bytes left.
    pub(crate) full_send_time: Option<Instant>,
    base_mtu: u16,
    /// When more than [`MAX_UNSPLIT_LEN`] bytes first left at once after the last acknowledgment.
    pub(crate) unacked_long_time: Option<Instant>,
    /// As of the last acknowledgment.
    pub(crate) in_flight_bytes: u64,
    pub(crate) last_ack_time: Option<Instant>,
}

impl Controller for AckCounters {
    fn on_sent(&mut self, now: Instant, bytes: u64, _last_packet_number: u64) {
        self.sent_bytes += bytes;
        if bytes > MAX_UNSPLIT_LEN as u64 {
            self.unacked_long_time.get_or_insert(now);
        }
    }

    fn on_ack(&mut self, now: Instant, sent: Instant, bytes: u64, _: bool, _: &RttEstimator) {
        self.acked_bytes += bytes;
        if bytes >= self.base_mtu.into() {
            self.full_send_time = self.full_send_time.max(Some(sent));
        }
        self.last_ack_time = Some(now);
        self.unacked_long_time = None;
    }

    fn on_end_acks(&mut self, _now: Instant, in_flight: u64, _: bool, _: Option<u64>) {
        self.in_flight_bytes = in_flight;
    }

    fn on_congestion_event(&mut self, _now: Instant, sent: Instant, _: bool, lost_bytes: u64) {
        self.lost_send_time = Some(sent);
        self.lost_bytes += lost_bytes;
        if lost_bytes > MAX_UNSPLIT_LEN as u64 {
            self.long_lost_bytes += lost_bytes;
        }
        self.in_flight_bytes = self.in_flight_bytes.saturating_sub(lost_bytes);
    }

    fn on_mtu_update(&mut self, _mtu: u16) {}

    /// A window above `u32::MAX` also turns off quinn's pacer.
    fn window(&self) -> u64 {
        u64::MAX / 4
    }

    fn clone_box(&self) -> Box<dyn Controller> {
        Box::new(*self)
    }

    fn initial_window(&self) -> u64 {
        self.window()
    }

    fn into_any(self: Box<Self>) -> Box<dyn Any> {
        self
    }
}

impl ControllerFactory for AckCounters {
    fn build(self: Arc<Self>, _now: Instant, _mtu: u16) -> Box<dyn Controller> {
        self.clone_box()
    }
}
