//! Dialing, accepting, and the choice between handshakes.
//!
//! Both friends dial, which opens their NATs, so several handshakes may complete. The inviter sends
//! [`Hello`] on the first one and drops the others; the acceptor answers on that session. A link is
//! up once the friend's `Hello` has arrived, and that replaces any older connection.
//!
//! Each `Hello` has its sender's range of wire versions, and the highest common one is used.
//!
//! A dial is answered only if its serial number is above all earlier ones from that friend, and
//! only at the address that delivered it first. A replay therefore meets silence.

use std::net::SocketAddr;
use std::time::Instant;

use rand::RngExt;

use super::Peer;
use super::handshake::Handshake;
use super::schedule::DIAL_TIMEOUT;
use crate::context::Context;
use crate::event::{Event, OfflineReason, Transport};
use crate::friend::address::Address;
use crate::friend::identity::Secret;
use crate::friend::record::Friend;
use crate::io::socket::Socket;
use crate::links::download_limit::DownloadShare;
use crate::transport::carrier::{Carrier, Class};
use crate::transport::connection::Connection;
use crate::transport::quic::framing::SIGNAL_STREAM;
use crate::transport::quic::session::{Dial, Session};
use crate::transport::signal::{Hello, Signal};
use crate::transport::tcp::group::StreamGroup;
use crate::transport::tcp::stream::Route;
use crate::transport::tcp::tls::OuterTls;

/// The most addresses kept from beacons, name lookups and the friend's dials.
const MAX_CANDIDATE_COUNT: usize = 8;

/// No TCP dial starts while the handshakes of all friends have this many connections, each of which
/// takes a descriptor.
const MAX_DIAL_STREAM_COUNT: usize = 112;

impl Peer {
    pub(crate) fn count_handshake_streams(&mut self) -> usize {
        let groups =
            self.handshakes.iter_mut().filter_map(|handshake| handshake.session.carrier.as_tcp());
        groups.map(|group| group.count_streams()).sum()
    }

    pub(crate) fn add_candidates(&mut self, now: Instant, addresses: &[SocketAddr]) {
        if self.store_candidates(addresses.iter().copied()) {
            self.dial_now(now);
        }
    }

    /// Replaces the dials that have had no reply.
    pub(crate) fn dial_now(&mut self, now: Instant) {
        self.handshakes.retain(|handshake| handshake.has_reply);
        self.schedule.restart(now);
    }

    pub(crate) fn get_dial_timeout(&mut self, context: &Context) -> Option<Instant> {
        let dial_times = Transport::ALL.map(|transport| self.get_dial_time(transport, context));
        let handshake_times = self.handshakes.iter_mut().map(Handshake::get_timeout);
        handshake_times.chain(dial_times.into_iter().flatten()).min()
    }

    pub(crate) fn flush_handshakes(
        &mut self,
        now: Instant,
        socket: &mut dyn Socket,
        context: &mut Context,
    ) {
        for Handshake { session, .. } in &mut self.handshakes {
            session.write_stream(SIGNAL_STREAM, usize::MAX);
            session.send_packets(now, usize::MAX, Class::Priority, socket, context);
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

    /// Returns whether any of `addresses` is new.
    pub(super) fn store_candidates(&mut self, addresses: impl Iterator<Item = SocketAddr>) -> bool {
        let mut is_changed = false;
        for address in addresses.take(MAX_CANDIDATE_COUNT) {
            is_changed |= !self.candidates.contains(&address);
            self.candidates.retain(|&other| other != address);
            self.candidates.insert(0, address);
        }
        self.candidates.truncate(MAX_CANDIDATE_COUNT);
        is_changed
    }

    pub(super) fn start_due_dials(
        &mut self,
        now: Instant,
        socket: &mut dyn Socket,
        context: &mut Context,
    ) {
        for transport in Transport::ALL {
            if self.get_dial_time(transport, context).is_none_or(|time| now < time) {
                continue;
            }
            if transport == Transport::Tcp
                && context.handshake_stream_count >= MAX_DIAL_STREAM_COUNT
            {
                // A random delay gives every friend the same chance.
                self.schedule.postpone_tcp(now + DIAL_TIMEOUT.mul_f64(context.rng.random()));
                continue;
            }
            self.schedule.record_dial(now, transport, context.is_metered);
            self.start_dial(now, transport, socket, context);
        }
    }

    /// Returns whether the friend's dial with `serial` is no replay, and may be answered.
    pub(super) fn is_new_dial(&self, serial: u64) -> bool {
        let has_chosen =
            self.friend.is_inviter && self.handshakes.iter().any(|handshake| handshake.is_verified);
        self.friend.is_new_serial(serial) && !has_chosen
    }

    /// Answers the dial with `serial`, for which [`Self::is_new_dial`] holds.
    pub(super) fn accept_dial(
        &mut self,
        time: Instant,
        secret: &Secret,
        serial: u64,
        carrier: Carrier,
        context: &mut Context,
    ) {
        self.friend.record_serial(serial);
        self.report_change(false, context);
        if let Some(source) = carrier.get_udp_address() {
            if self.has_handshake(Transport::Udp, false) {
                self.set_offline_reason(time, OfflineReason::OneWay);
            }
            self.store_candidates([source].into_iter());
        }
        self.start_handshake(time, (secret, serial, false), carrier, context);
    }

    pub(super) fn advance_handshakes(&mut self, now: Instant, context: &mut Context) {
        for mut handshake in std::mem::take(&mut self.handshakes) {
            let was_verified = handshake.is_verified;
            match self.advance_handshake(now, &mut handshake, context) {
                Ok(Some((hello, version))) => {
                    return self.connect(now, *handshake.session, hello, version, context);
                }
                Ok(None) if self.friend.is_inviter && handshake.is_verified && !was_verified => {
                    self.send_hello(now, &mut handshake.session, context);
                    self.handshakes = vec![handshake];
                    return;
                }
                Ok(None) => self.handshakes.push(handshake),
                Err(reason) => {
                    self.set_offline_reason(now, reason);
                    self.record_traffic(&handshake.session);
                    handshake.session.close(now, reason, context);
                }
            }
        }
    }

    fn get_dial_time(&self, transport: Transport, context: &Context) -> Option<Instant> {
        let is_allowed = (transport == Transport::Tcp || context.proxy.is_none())
            && !self.has_handshake(transport, true)
            && !self.handshakes.iter().any(|handshake| handshake.is_verified);
        self.schedule.get_dial_time(transport).filter(|_| is_allowed)
    }

    fn has_handshake(&self, transport: Transport, is_dialer: bool) -> bool {
        self.handshakes.iter().any(|handshake| {
            (handshake.get_transport(), handshake.is_dialer) == (transport, is_dialer)
        })
    }

    /// Returns `None` if there is nothing to dial.
    fn start_dial(
        &mut self,
        now: Instant,
        transport: Transport,
        socket: &mut dyn Socket,
        context: &mut Context,
    ) -> Option<()> {
        let secret = self.keys.select_dial_secret(transport)?;
        let serial = self.take_serial(now, context);
        let carrier = match transport {
            Transport::Udp => self.create_udp_carrier(context)?,
            Transport::Tcp => {
                let (routes, tls) =
                    (self.list_routes(context), OuterTls::new(&secret, self.friend.is_inviter));
                let group =
                    StreamGroup::connect(now, routes, (tls, serial), socket, &mut context.rng)?;
                context.handshake_stream_count += group.count_streams();
                Carrier::Tcp(group)
            }
        };
        self.start_handshake(now, (&secret, serial, true), carrier, context);
        Some(())
    }

    /// Also has the friend's host names resolved, for this transport and for TCP.
    fn create_udp_carrier(&self, context: &mut Context) -> Option<Carrier> {
        for address in &self.friend.addresses {
            if let Address::Host(host, port) = address.clone() {
                context.events.push_back(Event::ResolveHost { link: self.link, host, port });
            }
        }
        let addresses = self.list_candidates();
        (!addresses.is_empty()).then_some(Carrier::Udp(addresses))
    }

    fn list_routes(&self, context: &Context) -> Vec<Route> {
        let addresses = self.list_candidates().into_iter();
        match context.proxy {
            None => addresses.map(Route::Dialed).collect(),
            Some(proxy) => {
                let hosts = self
                    .friend
                    .addresses
                    .iter()
                    .filter(|address| matches!(address, Address::Host(..)));
                let targets = hosts.cloned().chain(addresses.map(Address::Ip));
                targets.map(|target| Route::Proxied { proxy, target }).collect()
            }
        }
    }

    /// Replaces the handshake that has the same transport and direction.
    fn start_handshake(
        &mut self,
        now: Instant,
        (secret, serial, is_dialer): (&Secret, u64, bool),
        carrier: Carrier,
        context: &mut Context,
    ) {
        let Friend { fingerprint, is_inviter, .. } = self.friend;
        let dial = Dial { secret, fingerprint, serial, is_inviter, is_dialer };
        let kind = (carrier.get_transport(), is_dialer);
        self.handshakes.retain(|other| (other.get_transport(), other.is_dialer) != kind);
        let is_eager = self.schedule.is_eager(now);
        self.handshakes.push(Handshake::new(now, dial, carrier, is_eager, context));
    }

    /// Returns the friend's `Hello` and the wire version, once that has arrived.
    fn advance_handshake(
        &mut self,
        now: Instant,
        handshake: &mut Handshake,
        context: &mut Context,
    ) -> Result<Option<(Hello, u8)>, OfflineReason> {
        handshake.advance(now)?;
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
        session.push_signal(&Signal::Hello(Hello {
            versions: context.versions.clone(),
            sent_serial,
            received_serial: friend.received_serial,
            instance: context.instance,
            is_udp_throttled: self.schedule.is_udp_throttled,
            secret: friend
                .secret
                .clone()
                .filter(|_| friend.is_inviter && friend.invite_secret.is_some()),
        }));
    }

    fn connect(
        &mut self,
        now: Instant,
        mut session: Session,
        hello: Hello,
        version: u8,
        context: &mut Context,
    ) {
        self.handshakes.clear();
        // A friend that dials without having restarted has timed out.
        if hello.instance == self.instance {
            self.schedule.record_timeout();
        }
        self.disconnect(now, OfflineReason::NoReply, context);
        let friend = &mut self.friend;
        friend.secret = friend.secret.take().or(hello.secret);
        if friend.secret.is_some() && friend.invite_secret.take().is_some() {
            // Anyone who saw the code could have raised these, and its packets are void now.
            (friend.received_serial, friend.received_beacon_serial) = (hello.sent_serial, 0);
            friend.previous_epoch_serial = None;
            (friend.invite_key, friend.invite_expiry_time) = (None, None);
            self.report_new_keys(context);
        } else {
            friend.record_serial(hello.sent_serial);
            friend.sent_serial = friend.sent_serial.max(hello.received_serial);
        }
        if !self.friend.is_inviter {
            self.send_hello(now, &mut session, context);
        }
        self.friend.received_beacon_serial =
            self.friend.received_beacon_serial.max(hello.sent_serial);
        let transport = session.carrier.get_transport();
        self.schedule.is_udp_throttled |= hello.is_udp_throttled;
        self.schedule.record_up(now, transport);
        self.connection = Some(Box::new(Connection::new(now, self.link, session)));
        self.instance = hello.instance;
        self.candidates.clear();
        (self.download_share, self.reported_rate) = (DownloadShare::default(), 0);
        self.learn_addresses(None, context);
        self.report_change(false, context);
        tracing::debug!(?transport, version, "link up");
        context.events.push_back(Event::Up(self.link));
    }

    fn report_new_keys(&mut self, context: &mut Context) {
        self.keys.update(&self.friend);
        self.report_change(true, context);
    }

    fn list_candidates(&self) -> Vec<SocketAddr> {
        let stored = self.friend.addresses.iter().filter_map(|address| match address {
            Address::Ip(address) => Some(address),
            Address::Host(..) => None,
        });
        let others = self.friend.learned_addresses.iter().chain(&self.candidates);
        let mut addresses: Vec<_> = stored.chain(others).copied().collect();
        addresses.sort_unstable();
        addresses.dedup();
        addresses
    }
}
