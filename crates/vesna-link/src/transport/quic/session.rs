//! One dial and the QUIC connection that grows out of it, with its keys and its carrier.

use std::collections::VecDeque;
use std::net::IpAddr;
use std::time::Instant;

use bytes::Bytes;
use quinn_proto::{Connection, ConnectionError, TransportErrorCode};
use rustls::AlertDescription;

use super::endpoint::Quic;
use super::envelope::{Envelope, Fragment, MAX_UNSPLIT_LEN, Sealer};
use super::framing::{Malformed, SIGNAL_STREAM, Streams};
use super::lengths::Padding;
use super::mask::{MASK_OVERHEAD, MaskKeys, SealKeys};
use crate::congestion::delay::{DelayMeter, Departure, Trailer};
use crate::event::OfflineReason;
use crate::friend::identity::{Fingerprint, Secret};
use crate::io::socket::Socket;
use crate::transport::Context;
use crate::transport::carrier::Carrier;
use crate::transport::datagram::Class;
use crate::transport::signal::Signal;

/// The most full packets that fit one send call.
const MAX_BATCH_PACKET_COUNT: usize = 44;

const LONG_HEADER_BIT: u8 = 0x80;

/// The reasons that a close frame can carry, indexed by its error code: the sender's, and the
/// receiver's.
const CLOSE_REASONS: [(OfflineReason, OfflineReason); 7] = [
    (OfflineReason::Closed, OfflineReason::Closed),
    (OfflineReason::Malformed, OfflineReason::Malformed),
    (OfflineReason::WrongIdentity, OfflineReason::WrongIdentity),
    (OfflineReason::FriendOutdated, OfflineReason::NodeOutdated),
    (OfflineReason::NodeOutdated, OfflineReason::FriendOutdated),
    (OfflineReason::FriendHasProxy, OfflineReason::FriendHasProxy),
    (OfflineReason::FriendOverQuota, OfflineReason::FriendOverQuota),
];

pub(crate) struct Session {
    pub(crate) quic: Quic,
    pub(crate) sealer: Sealer,
    mask: MaskKeys,
    padding: Padding,
    pub(crate) carrier: Carrier,
    /// The address at which the friend has dialed this node over UDP, if it must be answered from there.
    pub(crate) local_ip: Option<IpAddr>,
    /// Whether long masked datagrams are sent in halves.
    pub(crate) is_splitting: bool,
    pub(crate) streams: Streams,
    pub(crate) delays: DelayMeter,
    /// Signals that have arrived and have not been handled.
    pub(crate) signals: VecDeque<Signal>,
    /// IP bytes.
    pub(crate) sent_bytes: u64,
    pub(crate) received_tcp_bytes: u64,
}

/// What became of a datagram that has a friend's keys.
#[derive(Clone, Copy)]
pub(crate) enum Reception {
    /// It is a replay, is late, or waits for its other half. It does not count as traffic.
    Ignored,
    /// It was used, and with its other half, if any, makes this many bytes and datagrams.
    Fresh { len: usize, datagram_count: usize },
}

impl Reception {
    pub(crate) fn for_datagram(datagram: &[u8], is_fresh: bool) -> Self {
        if is_fresh {
            Self::Fresh { len: datagram.len(), datagram_count: 1 }
        } else {
            Self::Ignored
        }
    }
}

/// What identifies a session.
#[derive(Clone, Copy)]
pub(crate) struct Dial<'a> {
    pub(crate) secret: &'a Secret,
    /// The friend's, or `None` while our invite is open.
    pub(crate) fingerprint: Option<Fingerprint>,
    pub(crate) serial: u64,
    pub(crate) is_inviter: bool,
    pub(crate) is_dialer: bool,
}

impl Session {
    pub(crate) fn new(
        now: Instant,
        dial: Dial<'_>,
        carrier: Carrier,
        context: &mut Context,
    ) -> Self {
        let Dial { secret, fingerprint, serial, is_inviter, is_dialer } = dial;
        let session = serial << 1 | u64::from(is_inviter == is_dialer);
        Self {
            quic: Quic::new(
                now,
                &context.identity,
                fingerprint,
                is_dialer,
                carrier.get_transport(),
                &mut context.rng,
            ),
            sealer: Sealer::new(SealKeys::new(secret, is_inviter), serial, is_dialer),
            mask: MaskKeys::new(secret, is_inviter, session),
            padding: Padding::new(secret, is_inviter),
            carrier,
            local_ip: None,
            is_splitting: false,
            streams: Streams::default(),
            delays: DelayMeter::new(now),
            signals: VecDeque::new(),
            sent_bytes: 0,
            received_tcp_bytes: 0,
        }
    }

    /// Returns the datagrams that have arrived on each of the session's TCP connections.
    pub(crate) fn receive_tcp(&mut self, now: Instant, context: &mut Context) -> Vec<Vec<Vec<u8>>> {
        let Carrier::Tcp(group) = &mut self.carrier else { return Vec::new() };
        let (inputs, has_more) = group.receive(now);
        context.is_iteration_due |= has_more;
        for traffic in group.take_handshake_traffic() {
            self.sent_bytes += traffic.sent_len as u64;
            context.stats.sent_bytes += traffic.sent_len as u64;
            self.received_tcp_bytes += traffic.received_len as u64;
            context.stats.received_bytes += traffic.received_len as u64;
        }
        for datagram in inputs.iter().flatten() {
            let ip_len = self.carrier.count_ip_bytes(datagram.len()) as u64;
            self.received_tcp_bytes += ip_len;
            context.stats.received_bytes += ip_len;
        }
        inputs
    }

    /// Decrypts `datagram` into `buffer`, if it was sealed with this session's secret.
    pub(crate) fn open_envelope<'a>(
        &self,
        datagram: &[u8],
        buffer: &'a mut Vec<u8>,
    ) -> Option<Envelope<'a>> {
        Envelope::decode(self.sealer.keys.open(datagram, buffer)?).ok()
    }

    /// The result is fresh if `fragment` completed an authentic datagram that is no replay. A masked
    /// one has a trailer.
    pub(crate) fn handle_fragment(
        &mut self,
        time: Instant,
        fragment: Fragment<'_>,
        context: &mut Context,
    ) -> (Reception, Option<Trailer>) {
        let Some((mut datagram, len)) = self.sealer.reassemble(fragment) else {
            return (Reception::Ignored, None);
        };
        let (is_fresh, trailer) = match self.handle_masked(time, &mut datagram, context) {
            Some(trailer) => (trailer.is_some(), trailer),
            None => (self.quic.handle_datagram(time, datagram[..].into()), None),
        };
        (
            if is_fresh { Reception::Fresh { len, datagram_count: 2 } } else { Reception::Ignored },
            trailer,
        )
    }

    /// Returns `None` unless `datagram` is a masked packet of this session. Otherwise returns its
    /// trailer, if QUIC found it authentic and not a replay.
    pub(crate) fn handle_masked(
        &mut self,
        time: Instant,
        datagram: &mut [u8],
        context: &mut Context,
    ) -> Option<Option<Trailer>> {
        let (packet, trailer) = self.mask.unmask(datagram)?;
        Some(
            self.quic
                .handle_datagram(time, context.packet_pool.copy_packet(packet))
                .then_some(trailer),
        )
    }

    /// Drains QUIC's events and reads signals. Fails if the connection has ended.
    pub(crate) fn poll_signals(&mut self) -> Result<(), OfflineReason> {
        let Some(connection) = &mut self.quic.connection else { return Ok(()) };
        while connection.poll_endpoint_events().is_some() {}
        while let Some(event) = connection.poll() {
            match event {
                quinn_proto::Event::Connected => Streams::open(connection)?,
                quinn_proto::Event::ConnectionLost { reason } => {
                    return Err(classify_error(reason));
                }
                _ => {}
            }
        }
        let mut is_valid = true;
        self.streams.read(connection, SIGNAL_STREAM, |message| match Signal::decode(&message) {
            Ok(signal) => self.signals.extend(signal),
            Err(_) => is_valid = false,
        })?;
        is_valid.then_some(()).ok_or(OfflineReason::Malformed)
    }

    pub(crate) fn push_signal(&mut self, signal: &Signal) {
        self.streams.push(SIGNAL_STREAM, &signal.encode());
    }

    /// Gives QUIC what it takes of a stream's outbox, and returns that length.
    pub(crate) fn write_stream(&mut self, index: usize) -> usize {
        let write = |connection| self.streams.write(connection, index);
        self.quic.connection.as_mut().map_or(0, write)
    }

    /// Gives QUIC at most `max_len` bytes of bulk messages, and returns how many it took.
    pub(crate) fn write_bulk(&mut self, max_len: usize) -> usize {
        let write = |connection| self.streams.write_bulk(connection, max_len);
        self.quic.connection.as_mut().map_or(0, write)
    }

    /// See [`Streams::abandon_bulk`].
    pub(crate) fn abandon_bulk(&mut self) {
        if let Some(connection) = &mut self.quic.connection {
            self.streams.abandon_bulk(connection);
        }
    }

    pub(crate) fn get_timeout(&mut self) -> Option<Instant> {
        self.quic.connection.as_mut().and_then(Connection::poll_timeout)
    }

    /// Runs QUIC's timers that are due at `time`, and returns whether there were any.
    pub(crate) fn handle_timeout(&mut self, time: Instant) -> bool {
        let is_due = self.get_timeout().is_some_and(|timeout| timeout <= time);
        if let (true, Some(connection)) = (is_due, &mut self.quic.connection) {
            connection.handle_timeout(time);
        }
        is_due
    }

    /// Ends the session, and tells the friend if `reason` has an error code.
    pub(crate) fn close(mut self, now: Instant, reason: OfflineReason, context: &mut Context) {
        let code = CLOSE_REASONS.iter().position(|&(sent, _)| sent == reason);
        if let (Some(code), Some(connection)) = (code, &mut self.quic.connection) {
            // This keeps the error of a connection that has already failed.
            connection.close(now, (code as u32).into(), Bytes::new());
            context.closed_sessions.push(self);
        }
    }

    /// Sends at most `max_count` QUIC datagrams. Returns whether QUIC had fewer.
    pub(crate) fn send_packets(
        &mut self,
        now: Instant,
        mut max_count: usize,
        class: Class,
        socket: &mut dyn Socket,
        context: &mut Context,
    ) -> bool {
        let [mut packets, mut datagrams] = std::mem::take(&mut context.buffers);
        while max_count > 0 {
            packets.clear();
            datagrams.clear();
            let batch_count = max_count.min(MAX_BATCH_PACKET_COUNT);
            let connection = self.quic.connection.as_mut();
            let Some(transmit) =
                connection.and_then(|quic| quic.poll_transmit(now, batch_count, &mut packets))
            else {
                break;
            };
            let packet_len = transmit.segment_size.unwrap_or(transmit.size);
            let departure = Departure {
                time: socket.get_time(),
                link_bytes: self.sent_bytes,
                node_bytes: context.stats.sent_bytes,
                burst_delay: context.uplink.get_burst_delay(),
                lead_delay: context.uplink.pacer.get_lead_delay(),
            };
            let trailer = self.delays.record_departure(departure);
            // The datagrams of a batch have one length, except for a shorter last one.
            let max_len = transmit.segment_size.unwrap_or(self.quic.get_mtu()) + MASK_OVERHEAD;
            for packet in packets.chunks(packet_len) {
                max_count = max_count.saturating_sub(1);
                if packet[0] & LONG_HEADER_BIT == 0 {
                    let len = packet.len() + MASK_OVERHEAD;
                    let padding_len = self.padding.sample_len(len, max_len, &mut context.rng);
                    self.mask.mask(packet, trailer, padding_len, &mut datagrams);
                    continue;
                }
                for fragment in self.sealer.seal_handshake(packet, &mut context.rng) {
                    self.send_datagrams(&fragment, fragment.len(), class, socket, context);
                }
            }
            let segment_len = transmit.segment_size.map_or(datagrams.len().max(1), |_| max_len);
            if self.is_splitting {
                self.send_halves(&datagrams, segment_len, class, socket, context);
            } else {
                self.send_datagrams(&datagrams, segment_len, class, socket, context);
            }
        }
        context.buffers = [packets, datagrams];
        max_count > 0
    }

    pub(crate) fn send_datagrams(
        &mut self,
        contents: &[u8],
        segment_len: usize,
        class: Class,
        socket: &mut dyn Socket,
        context: &mut Context,
    ) {
        self.sent_bytes +=
            self.carrier.send(&mut self.local_ip, contents, segment_len, class, socket, context)
                as u64;
    }

    /// Like [`Self::send_datagrams`] for masked datagrams, but splits the long ones.
    fn send_halves(
        &mut self,
        contents: &[u8],
        segment_len: usize,
        class: Class,
        socket: &mut dyn Socket,
        context: &mut Context,
    ) {
        for datagram in contents.chunks(segment_len) {
            if datagram.len() <= MAX_UNSPLIT_LEN {
                self.send_datagrams(datagram, datagram.len(), class, socket, context);
                continue;
            }
            for half in self.sealer.seal_masked(datagram, &mut context.rng) {
                self.send_datagrams(&half, half.len(), class, socket, context);
            }
        }
    }
}

impl From<Malformed> for OfflineReason {
    fn from(_: Malformed) -> Self {
        Self::Malformed
    }
}

fn classify_error(error: ConnectionError) -> OfflineReason {
    let key_mismatch = TransportErrorCode::crypto(AlertDescription::AccessDenied.into());
    match error {
        ConnectionError::ApplicationClosed(close) => {
            let reasons = CLOSE_REASONS.get(close.error_code.into_inner() as usize);
            reasons.map_or(OfflineReason::Closed, |&(_, received)| received)
        }
        ConnectionError::TransportError(error) if error.code == key_mismatch => {
            OfflineReason::WrongIdentity
        }
        ConnectionError::ConnectionClosed(close) if close.error_code == key_mismatch => {
            OfflineReason::WrongIdentity
        }
        ConnectionError::TransportError(_) | ConnectionError::ConnectionClosed(_) => {
            OfflineReason::Malformed
        }
        _ => OfflineReason::Closed,
    }
}
