//! Dialing, accepting, and the choice between two handshakes.
//!
//! Both friends dial, which opens their NATs, so two handshakes may complete. The inviter sends
//! [`Hello`] on the first one and drops the other; the acceptor answers on that session. A link is
//! up once the friend's `Hello` has arrived, and that replaces any older connection.
//!
//! Each `Hello` has its sender's range of wire versions, and the highest common one is used.
//!
//! A dial is answered only if its serial number is above all earlier ones from that friend, and
//! only at the address that delivered it first. A replay therefore meets silence.

use std::net::SocketAddr;
use std::time::{Duration, Instant};

use super::Peer;
use crate::context::Context;
use crate::event::{Event, OfflineReason};
use crate::friend::address::Address;
use crate::friend::identity::Secret;
use crate::friend::record::Friend;
use crate::io::socket::Socket;
use crate::links::download_limit::DownloadShare;
use crate::transport::connection::Connection;
use crate::transport::quic::envelope::HandshakePacket;
use crate::transport::quic::framing::SIGNAL_STREAM;
use crate::transport::quic::session::{Dial, Session};
use crate::transport::signal::{Hello, Signal};

/// An unanswered dial ends after this long, and a handshake after twice this without progress.
const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(2);

/// For this long after a link is lost or an address is learned, QUIC retransmits each dial twice.
/// Later dials are sent once, which takes a fifth of the bytes.
const EAGER_PERIOD: Duration = Duration::from_secs(8);

/// The pause between dials is this fraction of the time offline, up to a maximum that is below the
/// 30 s for which most NATs keep a mapping.
const BACKOFF_DIVISOR: u32 = 10;
const MAX_BACKOFF: Duration = Duration::from_secs(18);

/// The pause after a connection that ended because of an error, which may well repeat.
const ERROR_BACKOFF: Duration = Duration::from_secs(5);

/// The most addresses kept from beacons, name lookups and the friend's dials.
const MAX_CANDIDATE_COUNT: usize = 8;

pub(super) struct Dialer {
    /// At most one in each direction.
    handshakes: Vec<Handshake>,
    /// Addresses that are not stored, newest first.
    candidates: Vec<SocketAddr>,
    offline_time: Instant,
    next_dial_time: Instant,
    eager_end_time: Instant,
}

struct Handshake {
    session: Box<Session>,
    is_dialer: bool,
    has_reply: bool,
    /// Whether QUIC's timers run.
    is_retransmitting: bool,
    /// Whether the friend's key has been checked.
    is_verified: bool,
    expiry_time: Instant,
}

impl Dialer {
    pub(super) fn new(now: Instant) -> Self {
        Self {
            handshakes: Vec::new(),
            candidates: Vec::new(),
            offline_time: now,
            next_dial_time: now,
            eager_end_time: now + EAGER_PERIOD,
        }
    }

    pub(super) fn reset_backoff(&mut self, now: Instant, reason: OfflineReason) {
        let is_error = !matches!(reason, OfflineReason::NoReply | OfflineReason::Closed);
        (self.offline_time, self.eager_end_time) = (now, now + EAGER_PERIOD);
        self.next_dial_time = if is_error { now + ERROR_BACKOFF } else { now };
    }

    /// Returns whether any of `addresses` is new.
    pub(super) fn add_candidates(&mut self, addresses: impl Iterator<Item = SocketAddr>) -> bool {
        let mut is_changed = false;
        for address in addresses.take(MAX_CANDIDATE_COUNT) {
            is_changed |= !self.candidates.contains(&address);
            self.candidates.retain(|&other| other != address);
            self.candidates.insert(0, address);
        }
        self.candidates.truncate(MAX_CANDIDATE_COUNT);
        is_changed
    }

    /// Returns whether `datagram` is a masked packet of one of the handshakes.
    pub(super) fn handle_masked(&mut self, time: Instant, datagram: &mut [u8]) -> bool {
        self.handshakes.iter_mut().any(|Handshake { session, .. }| {
            let Some(trailer) = session.handle_masked(time, datagram) else { return false };
            if let Some(trailer) = trailer {
                session.delays.record_arrival(time, trailer);
            }
            true
        })
    }

    fn start_handshake(
        &mut self,
        now: Instant,
        dial: Dial<'_>,
        addresses: Vec<SocketAddr>,
        context: &mut Context,
    ) {
        self.handshakes.retain(|other| other.is_dialer != dial.is_dialer);
        self.handshakes.push(Handshake {
            session: Box::new(Session::new(now, dial, addresses, context)),
            is_dialer: dial.is_dialer,
            has_reply: !dial.is_dialer,
            is_retransmitting: now < self.eager_end_time,
            is_verified: false,
            expiry_time: now + HANDSHAKE_TIMEOUT,
        });
    }
}

impl Peer {
    pub(crate) fn add_candidates(&mut self, now: Instant, addresses: &[SocketAddr]) {
        if self.dialer.add_candidates(addresses.iter().copied()) {
            self.dial_now(now);
        }
    }

    /// Replaces a dial that has had no reply.
    pub(crate) fn dial_now(&mut self, now: Instant) {
        self.dialer.handshakes.retain(|handshake| handshake.has_reply);
        self.dialer.next_dial_time = now;
        self.dialer.eager_end_time = now + EAGER_PERIOD;
    }

    pub(crate) fn get_dial_timeout(&mut self) -> Option<Instant> {
        let dial_time = self.is_dial_allowed().then_some(self.dialer.next_dial_time);
        let handshakes = self.dialer.handshakes.iter_mut();
        let times = handshakes.flat_map(|one| {
            [Some(one.expiry_time), one.session.get_timeout().filter(|_| one.is_retransmitting)]
        });
        times.chain([dial_time]).flatten().min()
    }

    pub(crate) fn flush_handshakes(
        &mut self,
        now: Instant,
        socket: &mut dyn Socket,
        context: &mut Context,
    ) {
        for Handshake { session, .. } in &mut self.dialer.handshakes {
            session.write_stream(SIGNAL_STREAM, usize::MAX);
            session.send_packets(now, usize::MAX, socket, context);
        }
    }

    pub(super) fn get_offline_reason(&self) -> OfflineReason {
        let has_address = !self.friend.addresses.is_empty() || !self.list_candidates().is_empty();
        match self.offline_reason {
            OfflineReason::NoReply if self.friend.fingerprint.is_none() => {
                OfflineReason::InviteOpen
            }
            OfflineReason::NoReply if !has_address => OfflineReason::NoAddress,
            reason => reason,
        }
    }

    pub(super) fn start_due_dial(&mut self, now: Instant, context: &mut Context) {
        if now < self.dialer.next_dial_time || !self.is_dial_allowed() {
            return;
        }
        let backoff = (now - self.dialer.offline_time) / BACKOFF_DIVISOR;
        self.dialer.next_dial_time = now + HANDSHAKE_TIMEOUT + backoff.min(MAX_BACKOFF);
        for address in &self.friend.addresses {
            if let Address::Host(host, port) = address.clone() {
                context.events.push_back(Event::ResolveHost { link: self.link, host, port });
            }
        }
        let addresses = self.list_candidates();
        let Some(secret) = self.keys.select_dial_secret().filter(|_| !addresses.is_empty()) else {
            return;
        };
        let serial = self.take_serial(now, context);
        let Friend { fingerprint, is_inviter, .. } = self.friend;
        let dial = Dial { secret: &secret, fingerprint, serial, is_inviter, is_dialer: true };
        self.dialer.start_handshake(now, dial, addresses, context);
    }

    pub(super) fn handle_handshake(
        &mut self,
        time: Instant,
        source: SocketAddr,
        secret: &Secret,
        packet: HandshakePacket<'_>,
        context: &mut Context,
    ) {
        let Friend { fingerprint, is_inviter, .. } = self.friend;
        let has_chosen = is_inviter && self.dialer.handshakes.iter().any(|one| one.is_verified);
        if packet.is_from_dialer && packet.serial > self.friend.received_serial && !has_chosen {
            self.friend.received_serial = packet.serial;
            self.report_change(false, context);
            if self.dialer.handshakes.iter().any(|one| !one.is_dialer) {
                self.set_offline_reason(time, OfflineReason::OneWay);
            }
            self.dialer.add_candidates([source].into_iter());
            let dial =
                Dial { secret, fingerprint, serial: packet.serial, is_inviter, is_dialer: false };
            self.dialer.start_handshake(time, dial, vec![source], context);
        }
        let mut handshakes = self.dialer.handshakes.iter_mut();
        if let Some(handshake) = handshakes.find(|one| one.session.sealer.is_addressee(&packet))
            && handshake.session.handle_fragment(time, packet.fragment)
        {
            handshake.expiry_time = time + 2 * HANDSHAKE_TIMEOUT;
            handshake.is_retransmitting = true;
            if !std::mem::replace(&mut handshake.has_reply, true) {
                handshake.session.addresses = vec![source];
            }
        }
    }

    pub(super) fn advance_handshakes(&mut self, now: Instant, context: &mut Context) {
        for mut handshake in std::mem::take(&mut self.dialer.handshakes) {
            let was_verified = handshake.is_verified;
            match self.advance_handshake(now, &mut handshake, context) {
                Ok(Some((hello, version))) => {
                    return self.connect(now, *handshake.session, hello, version, context);
                }
                Ok(None) if self.friend.is_inviter && handshake.is_verified && !was_verified => {
                    self.send_hello(now, &mut handshake.session, context);
                    self.dialer.handshakes = vec![handshake];
                    return;
                }
                Ok(None) => self.dialer.handshakes.push(handshake),
                Err(reason) => {
                    self.set_offline_reason(now, reason);
                    self.sent_bytes += handshake.session.sent_bytes;
                    handshake.session.close(now, reason, context);
                }
            }
        }
    }

    /// Returns the friend's `Hello` and the wire version, once that has arrived.
    fn advance_handshake(
        &mut self,
        now: Instant,
        handshake: &mut Handshake,
        context: &mut Context,
    ) -> Result<Option<(Hello, u8)>, OfflineReason> {
        if now >= handshake.expiry_time {
            let is_one_way = handshake.has_reply;
            return Err(if is_one_way { OfflineReason::OneWay } else { OfflineReason::NoReply });
        }
        if handshake.is_retransmitting {
            handshake.session.handle_timeout(now);
        }
        handshake.session.poll_signals()?;
        if !handshake.is_verified {
            let Some(actual) = handshake.session.quic.get_peer_fingerprint() else {
                return Ok(None);
            };
            if self.friend.fingerprint.is_none() {
                self.friend.fingerprint = Some(actual);
                self.report_new_keys(context);
            } else if self.friend.fingerprint != Some(actual) {
                // The handshake started while the invite was open, and another has won.
                return Err(OfflineReason::WrongIdentity);
            }
            handshake.is_verified = true;
            if self.friend.is_inviter {
                return Ok(None);
            }
        }
        match handshake.session.signals.pop_front() {
            Some(Signal::Hello(hello)) => {
                hello.select_version(&context.versions).map(|version| Some((hello, version)))
            }
            Some(_) => Err(OfflineReason::Malformed),
            None => Ok(None),
        }
    }

    fn send_hello(&mut self, now: Instant, session: &mut Session, context: &Context) {
        let sent_serial = self.take_serial(now, context);
        let friend = &self.friend;
        let secret =
            friend.secret.clone().filter(|_| friend.is_inviter && friend.invite_secret.is_some());
        let hello = Hello {
            versions: context.versions.clone(),
            sent_serial,
            received_serial: friend.received_serial,
            instance: context.instance,
            secret,
        };
        session.push_signal(&Signal::Hello(hello));
    }

    fn connect(
        &mut self,
        now: Instant,
        mut session: Session,
        hello: Hello,
        version: u8,
        context: &mut Context,
    ) {
        self.dialer.handshakes.clear();
        self.disconnect(now, OfflineReason::NoReply, context);
        let friend = &mut self.friend;
        friend.secret = friend.secret.take().or(hello.secret);
        if friend.secret.is_some() && friend.invite_secret.take().is_some() {
            // Anyone who saw the code could have raised these, and its packets are void now.
            (friend.received_serial, friend.received_beacon_serial) = (hello.sent_serial, 0);
            (friend.invite_key, friend.invite_expiry_time) = (None, None);
            self.report_new_keys(context);
        } else {
            friend.received_serial = friend.received_serial.max(hello.sent_serial);
            friend.sent_serial = friend.sent_serial.max(hello.received_serial);
        }
        if !self.friend.is_inviter {
            self.send_hello(now, &mut session, context);
        }
        self.friend.received_beacon_serial =
            self.friend.received_beacon_serial.max(hello.sent_serial);
        self.connection = Some(Box::new(Connection::new(now, self.link, session)));
        self.instance = hello.instance;
        self.dialer.candidates.clear();
        (self.download_share, self.reported_rate) = (DownloadShare::default(), 0);
        self.learn_addresses(None, context);
        self.report_change(false, context);
        tracing::debug!("link up");
        context.events.push_back(Event::Up { link: self.link, version });
    }

    fn report_new_keys(&mut self, context: &mut Context) {
        self.keys.update(&self.friend);
        self.report_change(true, context);
    }

    fn is_dial_allowed(&self) -> bool {
        self.connection.is_none()
            && !self.dialer.handshakes.iter().any(|one| one.is_dialer || one.is_verified)
    }

    fn list_candidates(&self) -> Vec<SocketAddr> {
        let stored = self.friend.addresses.iter().filter_map(|address| match address {
            Address::Ip(address) => Some(address),
            Address::Host(..) => None,
        });
        let others = self.friend.learned_addresses.iter().chain(&self.dialer.candidates);
        let mut addresses: Vec<_> = stored.chain(others).copied().collect();
        addresses.sort_unstable();
        addresses.dedup();
        addresses
    }
}
