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

use super::framing::MAX_STREAM_COUNT;
use super::mask::MASK_OVERHEAD;
use super::tls;
use crate::friend::identity::{Fingerprint, Identity, draw_bytes};

/// The longest datagram: an MTU of 1,500 less the IPv6 and UDP headers.
const MAX_DATAGRAM_LEN: usize = 1452;

/// The most unread data that a friend can make this node hold.
const RECEIVE_WINDOW: u32 = 4 << 20;

const PLACEHOLDER_ADDRESS: SocketAddr = SocketAddr::new(IpAddr::V4(Ipv4Addr::LOCALHOST), 1);

/// The settings that all of a node's connections share.
pub(crate) struct QuicConfig {
    endpoint: Arc<EndpointConfig>,
    client: ClientConfig,
    server: Arc<ServerConfig>,
}

impl QuicConfig {
    pub(crate) fn new(identity: &Identity) -> Self {
        let mut acks = AckFrequencyConfig::default();
        acks.ack_eliciting_threshold(0u32.into()).max_ack_delay(Some(Duration::from_millis(25)));
        let mut mtu = MtuDiscoveryConfig::default();
        mtu.upper_bound((MAX_DATAGRAM_LEN - MASK_OVERHEAD) as u16)
            .black_hole_cooldown(Duration::from_secs(5));
        let mut transport = TransportConfig::default();
        transport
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
            .mtu_discovery_config(Some(mtu))
            .congestion_controller_factory(Arc::new(AckCounters::default()));
        let transport = Arc::new(transport);

        let (client, server) = tls::build_configs(identity).expect("the TLS settings are constant");
        let mut client = ClientConfig::new(Arc::new(client));
        client.transport_config(transport.clone());
        let mut server = ServerConfig::with_crypto(Arc::new(server));
        server.transport_config(transport).migration(false);
        let mut endpoint = EndpointConfig::default();
        endpoint.cid_generator(|| Box::new(RandomConnectionIdGenerator::new(0)));
        Self { endpoint: Arc::new(endpoint), client, server: Arc::new(server) }
    }
}

/// A connection and its endpoint.
pub(crate) struct Quic {
    endpoint: Endpoint,
    /// `None` until a listener has received its first complete datagram.
    pub(crate) connection: Option<Connection>,
}

impl Quic {
    pub(crate) fn new(
        config: &QuicConfig,
        is_dialer: bool,
        now: Instant,
        rng: &mut impl Rng,
    ) -> Self {
        let server = (!is_dialer).then(|| config.server.clone());
        let mut endpoint =
            Endpoint::new(config.endpoint.clone(), server, true, Some(draw_bytes(rng)));
        let dial = || endpoint.connect(now, config.client.clone(), PLACEHOLDER_ADDRESS, "friend");
        let connection =
            is_dialer.then(dial).and_then(Result::ok).map(|(_, connection)| connection);
        Self { endpoint, connection }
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
    pub(crate) acked_bytes: u64,
    pub(crate) lost_bytes: u64,
    /// As of the last acknowledgment.
    pub(crate) in_flight_bytes: u64,
    pub(crate) last_ack_time: Option<Instant>,
}

impl Controller for AckCounters {
    fn on_ack(&mut self, now: Instant, _sent: Instant, bytes: u64, _: bool, _: &RttEstimator) {
        self.acked_bytes += bytes;
        self.last_ack_time = Some(now);
    }

    fn on_end_acks(&mut self, _now: Instant, in_flight: u64, _: bool, _: Option<u64>) {
        self.in_flight_bytes = in_flight;
    }

    fn on_congestion_event(&mut self, _now: Instant, _sent: Instant, _: bool, lost_bytes: u64) {
        self.lost_bytes += lost_bytes;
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
