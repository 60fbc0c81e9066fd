//! A session that is not up yet.

use std::net::SocketAddr;
use std::time::{Duration, Instant};

use super::schedule::DIAL_TIMEOUT;
use super::trial::TcpTrial;
use crate::event::{OfflineReason, Transport};
use crate::transport::Context;
use crate::transport::carrier::Carrier;
use crate::transport::datagram::MAX_SEALED_LEN;
use crate::transport::quic::envelope::{Envelope, HandshakePacket};
use crate::transport::quic::session::{Dial, Reception, Session};
use crate::transport::tcp::stream::{PROXY_TIMEOUT, Route, STALL_TIMEOUT};

/// A handshake that has had a reply ends after this long without progress.
const PROGRESS_TIMEOUT: Duration = Duration::from_secs(4);

/// The padding of trials counts as progress until a handshake is this old.
const MAX_TRIAL_AGE: Duration = Duration::from_secs(30);

pub(super) struct Handshake {
    pub(super) session: Box<Session>,
    pub(super) is_dialer: bool,
    pub(super) has_reply: bool,
    /// Whether the friend's key has been checked.
    pub(super) is_verified: bool,
    pub(super) is_hello_sent: bool,
    /// This end's trial, until it ends.
    pub(super) trial: Option<TcpTrial>,
    /// Whether QUIC's timers run.
    is_retransmitting: bool,
    start_time: Instant,
    expiry_time: Instant,
}

impl Handshake {
    /// An unanswered dial is retransmitted only if `is_eager` is set, and never on TCP.
    pub(super) fn new(
        now: Instant,
        dial: Dial<'_>,
        carrier: Carrier,
        is_eager: bool,
        context: &mut Context,
    ) -> Self {
        let is_udp = carrier.get_transport() == Transport::Udp;
        let timeout = match &carrier {
            Carrier::Udp(_) => DIAL_TIMEOUT,
            Carrier::Tcp(group) => match group.get_route() {
                Route::Proxied { .. } => PROXY_TIMEOUT + STALL_TIMEOUT,
                Route::Accepted(_) | Route::Dialed(_) => STALL_TIMEOUT,
            },
        };
        Self {
            session: Box::new(Session::new(now, dial, carrier, context)),
            is_dialer: dial.is_dialer,
            has_reply: !dial.is_dialer,
            is_verified: false,
            is_hello_sent: false,
            trial: None,
            is_retransmitting: is_eager && is_udp && context.uplink.may_repeat_dials(),
            start_time: now,
            expiry_time: now + timeout,
        }
    }

    pub(super) fn get_transport(&self) -> Transport {
        self.session.carrier.get_transport()
    }

    pub(super) fn get_timeout(&mut self) -> Instant {
        let quic_time = self.session.get_timeout().filter(|_| self.is_retransmitting);
        let tcp_time = self.session.carrier.as_tcp().and_then(|group| group.get_timeout());
        let trial_time = self.trial.as_ref().map(TcpTrial::get_timeout);
        [quic_time, tcp_time, trial_time].into_iter().flatten().fold(self.expiry_time, Instant::min)
    }

    /// Returns for how long this TCP dial has been waiting on `route`, if it still is.
    pub(super) fn get_wait_duration(&self, now: Instant, route: &Route) -> Option<Duration> {
        let Carrier::Tcp(group) = &self.session.carrier else { return None };
        group.has_route(route).then(|| now - self.start_time)
    }

    /// Returns `None` unless `datagram` is a masked packet of this handshake.
    pub(super) fn handle_masked(
        &mut self,
        time: Instant,
        datagram: &mut [u8],
        context: &mut Context,
    ) -> Option<Reception> {
        let trailer = self.session.handle_masked(time, datagram, context)?;
        if let Some(trailer) = trailer {
            self.session.delays.record_arrival(time, trailer);
        }
        Some(Reception::for_datagram(datagram, trailer.is_some()))
    }

    /// Returns `None` unless `packet` belongs to this handshake.
    pub(super) fn handle_udp_packet(
        &mut self,
        time: Instant,
        source: SocketAddr,
        packet: HandshakePacket<'_>,
        context: &mut Context,
    ) -> Option<Reception> {
        let had_reply = self.has_reply;
        let reception = self.handle_packet(time, packet, context)?;
        if self.has_reply && !had_reply {
            self.session.carrier = Carrier::Udp(vec![source]);
        }
        Some(reception)
    }

    fn handle_packet(
        &mut self,
        time: Instant,
        packet: HandshakePacket<'_>,
        context: &mut Context,
    ) -> Option<Reception> {
        if !self.session.sealer.is_addressee(&packet) {
            return None;
        }
        let (reception, _) = self.session.handle_fragment(time, packet.fragment, context);
        if let Reception::Fresh { .. } = reception {
            self.expiry_time = time + PROGRESS_TIMEOUT;
            self.is_retransmitting = true;
            self.has_reply = true;
        }
        Some(reception)
    }

    /// Reads the handshake's TCP connections, if it has any.
    pub(super) fn receive_tcp(&mut self, now: Instant, context: &mut Context) {
        let inputs = self.session.receive_tcp(now, context);
        for (index, datagrams) in inputs.into_iter().enumerate() {
            let (had_reply, mut buffer) = (self.has_reply, Vec::new());
            for mut datagram in datagrams {
                let is_trial = self.trial.is_some() || datagram.len() > 2 * MAX_SEALED_LEN;
                if self.is_verified && is_trial && now < self.start_time + MAX_TRIAL_AGE {
                    self.expiry_time = now + PROGRESS_TIMEOUT;
                }
                if self.handle_masked(now, &mut datagram, context).is_none()
                    && let Some(Envelope::Handshake(packet)) =
                        self.session.open_envelope(&datagram, &mut buffer)
                {
                    self.handle_packet(now, packet, context);
                }
            }
            if let (true, Carrier::Tcp(group)) =
                (self.has_reply && !had_reply, &mut self.session.carrier)
            {
                return group.select_stream(now, index, &mut context.dial_limit);
            }
        }
    }

    /// Runs the timers and reads signals. Fails if the handshake has ended.
    pub(super) fn advance(&mut self, now: Instant) -> Result<(), OfflineReason> {
        if now < self.expiry_time {
            if self.is_retransmitting {
                self.session.handle_timeout(now);
            }
            self.session.poll_signals()?;
            if !self.session.carrier.is_closed() {
                return Ok(());
            }
        }
        Err(match &self.session.carrier {
            Carrier::Udp(_) if self.has_reply => OfflineReason::OneWay,
            Carrier::Tcp(group) => group.diagnose_proxy().unwrap_or(OfflineReason::NoReply),
            Carrier::Udp(_) => OfflineReason::NoReply,
        })
    }
}
