//! Dialing, accepting, and the choice between handshakes.
//!
//! Both friends dial, which opens their NATs, so several handshakes may complete. The inviter sends
//! [`Hello`] on the first one and drops the others; the acceptor answers on that session. A link is
//! up once the friend's `Hello` has arrived, and that replaces any older connection. An end
//! whose UDP is throttled sends its `Hello` on TCP only after a [trial](super::trial).
//!
//! Each `Hello` has its sender's range of wire versions, and the highest common one is used.
//!
//! A dial is answered only if its [serial number](crate::friend::serials) is new, and only at the
//! address that delivered it first. A replay therefore meets silence.

use std::net::{IpAddr, SocketAddr};
use std::time::Instant;

use rand::RngExt;

use super::Peer;
use super::download_share::DownloadShare;
use super::handshake::Handshake;
use super::schedule::{DIAL_TIMEOUT, DialCost};
use super::trial::{TcpTrial, TrialState};
use crate::event::{Event, OfflineReason, Transport};
use crate::friend::address::Address;
use crate::friend::identity::Secret;
use crate::friend::proxy::Proxy;
use crate::friend::record::Friend;
use crate::friend::serials::skip_unanswered_epochs;
use crate::io::socket::Socket;
use crate::transport::Context;
use crate::transport::carrier::Carrier;
use crate::transport::connection::Connection;
use crate::transport::datagram::Class;
use crate::transport::quic::framing::SIGNAL_STREAM;
use crate::transport::quic::session::{Dial, Session};
use crate::transport::signal::{Hello, Signal};
use crate::transport::tcp::group::StreamGroup;
use crate::transport::tcp::stream::{Route, STALL_TIMEOUT};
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

    /// Makes `address`, which the user has typed, the only one at which a friend with a proxy is dialed.
    pub(crate) fn set_typed_address(
        &mut self,
        now: Instant,
        address: Option<Address>,
        context: &mut Context,
    ) {
        if !self.friend.is_proxied || self.get_proxy(context).is_some() {
            return;
        }
        self.candidates.clear();
        match address {
            Some(Address::Ip(address)) => self.add_candidates(now, &[address]),
            Some(Address::Host(host, port)) => {
                context.events.push_back(Event::ResolveHost { link: self.link, host, port });
            }
            None => {}
        }
    }

    /// Replaces the dials that have had no reply.
    pub(crate) fn dial_now(&mut self, now: Instant) {
        self.handshakes.retain(|handshake| handshake.has_reply);
        self.schedule.restart(now);
    }

    pub(crate) fn get_dial_timeout(&mut self, context: &Context) -> Option<Instant> {
        let [udp_time, tcp_time] =
            Transport::ALL.map(|transport| self.get_dial_time(transport, context));
        let dial_times =
            [udp_time.and(udp_time.max(context.uplink.handshakes.get_dial_time())), tcp_time];
        let handshake_times = self.handshakes.iter_mut().map(Handshake::get_timeout);
        handshake_times.chain(dial_times.into_iter().flatten()).min()
    }

    pub(crate) fn flush_handshakes(
        &mut self,
        now: Instant,
        socket: &mut dyn Socket,
        context: &mut Context,
    ) {
        for Handshake { session, is_dialer, trial, .. } in &mut self.handshakes {
            let class = match trial {
                Some(_) => Class::Trial,
                None => Class::Handshake { is_dialer: *is_dialer },
            };
            session.write_stream(SIGNAL_STREAM);
            session.send_packets(now, usize::MAX, class, socket, context);
        }
    }

    pub(super) fn get_offline_reason(&self) -> OfflineReason {
        let has_address = !self.friend.addresses.is_empty() || !self.list_candidates().is_empty();
        match self.offline_reason {
            OfflineReason::NoReply if self.friend.fingerprint.is_none() => {
                OfflineReason::InviteOpen
            }
            OfflineReason::NoReply if self.friend.is_over_quota => OfflineReason::FriendOverQuota,
            OfflineReason::NoReply if self.friend.is_proxied => OfflineReason::FriendHasProxy,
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

    pub(crate) fn start_due_dial(
        &mut self,
        now: Instant,
        transport: Transport,
        socket: &mut dyn Socket,
        context: &mut Context,
    ) {
        if self.get_dial_time(transport, context).is_none_or(|time| now < time) {
            return;
        }
        if transport == Transport::Tcp && context.handshake_stream_count >= MAX_DIAL_STREAM_COUNT {
            // A random delay gives every friend the same chance.
            return self.schedule.postpone_tcp(now + DIAL_TIMEOUT.mul_f64(context.rng.random()));
        }
        if transport == Transport::Tcp
            && let Some(time) =
                context.dial_limit.get_dial_time(&self.list_due_routes(now, context))
            && now < time
        {
            return self.schedule.postpone_tcp(time);
        }
        let cost = match (self.friend.is_over_quota, context.is_metered) {
            (true, _) => DialCost::FriendOverQuota,
            (false, true) => DialCost::Metered,
            (false, false) => DialCost::Free,
        };
        self.schedule.record_dial(now, transport, cost);
        self.start_dial(now, transport, socket, context);
    }

    /// Returns whether the friend's dial with `serial` is no replay, and may be answered.
    pub(super) fn is_new_dial(&self, now: Instant, serial: u64, context: &Context) -> bool {
        let has_chosen =
            self.friend.is_inviter && self.handshakes.iter().any(|handshake| handshake.is_verified);
        self.friend.is_new_serial(serial, context.get_unix_micros(now))
            && !has_chosen
            && context.uplink.handshakes.may_answer()
    }

    /// Answers the dial with `serial`, for which [`Self::is_new_dial`] holds.
    pub(super) fn accept_dial(
        &mut self,
        time: Instant,
        secret: &Secret,
        serial: u64,
        (carrier, local_ip): (Carrier, Option<IpAddr>),
        context: &mut Context,
    ) {
        self.friend.record_serial(serial, context.get_unix_micros(time));
        self.report_change(false, context);
        if let Some(source) = carrier.get_udp_address() {
            if self.has_handshake(Transport::Udp, false) {
                self.set_offline_reason(time, OfflineReason::OneWay);
            }
            self.store_candidates([source].into_iter());
        }
        self.start_handshake(time, (secret, serial, false), carrier, context).local_ip = local_ip;
    }

    pub(super) fn advance_handshakes(&mut self, now: Instant, context: &mut Context) {
        let mut has_tcp_failed = false;
        for mut handshake in std::mem::take(&mut self.handshakes) {
            let was_verified = handshake.is_verified;
            match self.advance_handshake(now, &mut handshake, context) {
                Ok(Some((hello, version))) => {
                    return self.connect(now, handshake, hello, version, context);
                }
                Ok(None) if self.friend.is_inviter && handshake.is_verified && !was_verified => {
                    self.handshakes = vec![handshake];
                    return;
                }
                Ok(None) => self.handshakes.push(handshake),
                Err(reason) => {
                    if handshake.trial.is_some() {
                        self.schedule.postpone_move_to_tcp(now);
                    }
                    has_tcp_failed |=
                        handshake.is_verified && handshake.get_transport() == Transport::Tcp;
                    let group = handshake.session.carrier.as_tcp();
                    // Beside a connection, the end of a handshake may be that of a trial.
                    if reason == OfflineReason::NoReply
                        && self.connection.is_none()
                        && group.is_some_and(|group| group.is_established())
                    {
                        self.freezes.record_freeze(now);
                    }
                    self.set_offline_reason(now, reason);
                    self.record_traffic(&handshake.session);
                    handshake.session.close(now, reason, context);
                }
            }
        }
        // The friend's trial has failed, unless this was one of two dials that have crossed.
        if has_tcp_failed
            && self.schedule.is_udp_throttled
            && self.connection.is_some()
            && !self.handshakes.iter().any(|handshake| handshake.has_reply)
        {
            self.schedule.postpone_move_to_tcp(now);
        }
    }

    /// Returns when `transport` is due, whether or not the upload limit has room for it then.
    pub(crate) fn get_dial_time(&self, transport: Transport, context: &Context) -> Option<Instant> {
        let is_blocking = |handshake: &Handshake| {
            let is_same = handshake.is_dialer && handshake.get_transport() == transport;
            handshake.is_verified
                || (is_same && (transport == Transport::Udp || handshake.has_reply))
        };
        let is_allowed = (transport == Transport::Tcp || self.get_proxy(context).is_none())
            && !self.handshakes.iter().any(is_blocking);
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
        let routes = match transport {
            Transport::Udp => Vec::new(),
            Transport::Tcp => {
                Some(self.list_due_routes(now, context)).filter(|all| !all.is_empty())?
            }
        };
        let secret = self.keys.select_dial_secret(transport)?;
        if let Some(count) = &mut self.restored_dial_count {
            *count = count.saturating_add(1);
            self.friend.sent_serial = skip_unanswered_epochs(self.friend.sent_serial, *count);
        }
        let serial = self.take_serial(now, context);
        let carrier = match transport {
            Transport::Udp => self.create_udp_carrier(context)?,
            Transport::Tcp => {
                routes.iter().for_each(|route| context.dial_limit.record_dial(now, route));
                let tls = OuterTls::new(&secret, self.friend.is_inviter);
                let group =
                    StreamGroup::connect(now, routes, (tls, serial), socket, &mut context.rng)?;
                context.handshake_stream_count += group.count_streams();
                Carrier::Tcp(group)
            }
        };
        let is_short = transport == Transport::Udp && self.schedule.is_short_dial();
        let session = self.start_handshake(now, (&secret, serial, true), carrier, context);
        if is_short {
            session.sealer.shorten_handshake();
        }
        context.events.push_back(Event::FriendDialed(Box::new(self.friend.clone())));
        Some(())
    }

    /// Also has the friend's host names resolved, for this transport and for TCP.
    fn create_udp_carrier(&self, context: &mut Context) -> Option<Carrier> {
        for address in self.friend.addresses.iter().filter(|_| !self.friend.is_proxied) {
            if let Address::Host(host, port) = address.clone() {
                context.events.push_back(Event::ResolveHost { link: self.link, host, port });
            }
        }
        let addresses = self.list_direct_addresses();
        (!addresses.is_empty()).then_some(Carrier::Udp(addresses))
    }

    /// Leaves out the routes on which an earlier dial is waiting. A proxy may wait for a minute, and is
    /// asked again meanwhile if there are descriptors to spare.
    fn list_due_routes(&self, now: Instant, context: &Context) -> Vec<Route> {
        let is_near_limit = context.handshake_stream_count >= MAX_DIAL_STREAM_COUNT / 2;
        let mut routes = self.list_routes(context);
        routes.retain(|route| {
            (self.handshakes.iter())
                .filter_map(|handshake| handshake.get_wait_duration(now, route))
                .all(|duration| duration >= STALL_TIMEOUT && !is_near_limit)
        });
        routes
    }

    fn list_routes(&self, context: &Context) -> Vec<Route> {
        let Some(Proxy { address, credentials, target }) = self.get_proxy(context) else {
            return self.list_direct_addresses().into_iter().map(Route::Dialed).collect();
        };
        let hosts = self.friend.addresses.iter().filter(|one| matches!(one, Address::Host(..)));
        let ips = self.list_candidates().into_iter().map(Address::Ip);
        let targets =
            target.clone().map_or_else(|| hosts.cloned().chain(ips).collect(), |one| vec![one]);
        let create_route =
            |target| Route::Proxied { proxy: *address, credentials: credentials.clone(), target };
        targets.into_iter().map(create_route).collect()
    }

    /// A direct dial would show the friendship that the friend's proxy hides. So such a friend is
    /// dialed only at an address that it has announced, or the user has typed, since its last
    /// connection.
    fn list_direct_addresses(&self) -> Vec<SocketAddr> {
        if self.friend.is_proxied { self.candidates.clone() } else { self.list_candidates() }
    }

    /// Replaces the handshake that has the same transport and direction, unless that is a TCP dial.
    fn start_handshake(
        &mut self,
        now: Instant,
        (secret, serial, is_dialer): (&Secret, u64, bool),
        carrier: Carrier,
        context: &mut Context,
    ) -> &mut Session {
        let Friend { fingerprint, is_inviter, .. } = self.friend;
        let fingerprint = fingerprint.or(self.expected_fingerprint);
        let dial = Dial { secret, fingerprint, serial, is_inviter, is_dialer };
        let kind = (carrier.get_transport(), is_dialer);
        self.handshakes.retain(|other| {
            kind == (Transport::Tcp, true) || (other.get_transport(), other.is_dialer) != kind
        });
        let is_eager = self.schedule.is_eager(now);
        &mut self.handshakes.push_mut(Handshake::new(now, dial, carrier, is_eager, context)).session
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
            if self.friend.fingerprint.is_none()
                && self.expected_fingerprint.is_none_or(|expected| expected == actual)
            {
                self.friend.fingerprint = Some(actual);
                self.keys.update(&self.friend);
                self.report_change(true, context);
            } else if self.friend.fingerprint != Some(actual) {
                // The handshake started while the invite was open, and another has won.
                return Err(OfflineReason::WrongIdentity);
            }
            handshake.is_verified = true;
        }
        if self.friend.is_inviter && !handshake.is_hello_sent {
            if self.advance_trial(now, handshake, context)? {
                self.send_hello(now, &mut handshake.session, context);
                (handshake.is_hello_sent, handshake.trial) = (true, None);
            }
            return Ok(None);
        }
        // The inviter's `Hello` tells the acceptor which of its handshakes is worth a trial.
        if !self.friend.is_inviter
            && !handshake.session.signals.is_empty()
            && !self.advance_trial(now, handshake, context)?
        {
            return Ok(None);
        }
        match handshake.session.signals.pop_front() {
            Some(Signal::Hello(hello)) => {
                hello.select_version(&context.versions).map(|version| Some((hello, version)))
            }
            Some(_) => Err(OfflineReason::Malformed),
            None => Ok(None),
        }
    }

    /// Returns whether `handshake` may replace the connection now, and fails if it never may.
    fn advance_trial(
        &mut self,
        now: Instant,
        handshake: &mut Handshake,
        context: &Context,
    ) -> Result<bool, OfflineReason> {
        let Some(connection) = &self.connection else { return Ok(true) };
        if handshake.trial.is_none() && handshake.get_transport() == Transport::Tcp {
            handshake.trial = TcpTrial::start(now, connection, &handshake.session, context);
        }
        match handshake.trial.as_mut().map(|trial| trial.advance(now, &mut handshake.session)) {
            None => Ok(true),
            Some(TrialState::Passed) => {
                // One window without loss during the trial must not bring UDP back at once.
                self.schedule.is_udp_throttled = true;
                Ok(true)
            }
            Some(TrialState::Running) => Ok(false),
            Some(TrialState::Failed) => Err(OfflineReason::NoReply),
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
            is_proxied: self.get_proxy(context).is_some(),
            secret: friend
                .secret
                .clone()
                .filter(|_| friend.is_inviter && friend.invite_secret.is_some()),
        }));
    }

    fn connect(
        &mut self,
        now: Instant,
        Handshake { mut session, is_dialer, trial, .. }: Handshake,
        hello: Hello,
        version: u8,
        context: &mut Context,
    ) {
        self.handshakes.clear();
        // A friend that dials without having restarted has timed out.
        if hello.instance == self.instance {
            self.schedule.record_timeout(now);
        }
        self.disconnect(now, OfflineReason::NoReply, context);
        let friend = &mut self.friend;
        friend.secret = friend.secret.take().or(hello.secret);
        friend.is_proxied = hello.is_proxied;
        let is_first = friend.secret.is_some() && friend.invite_expiry_time.is_some();
        if is_first {
            friend.complete_invite();
            self.keys.update(friend);
        } else if !is_dialer {
            // The friend may be taking our dials for replays.
            friend.sent_serial = friend.sent_serial.max(hello.received_serial);
        }
        friend.record_connection_serial(hello.sent_serial, context.get_unix_micros(now));
        friend.is_over_quota = false;
        self.restored_dial_count = None;
        self.schedule.is_udp_throttled |= hello.is_udp_throttled || trial.is_some();
        if !self.friend.is_inviter {
            self.send_hello(now, &mut session, context);
        }
        let transport = session.carrier.get_transport();
        if self.schedule.is_udp_throttled && transport == Transport::Tcp {
            context.uplink.restore_rate();
        }
        self.schedule.record_up(now, transport);
        self.connection = Some(Box::new(Connection::new(now, self.link, *session)));
        self.freezes.record_up(now, hello.instance == self.instance);
        self.instance = hello.instance;
        self.candidates.clear();
        self.download_share = DownloadShare::default();
        self.reported_rate = 0;
        self.store_addresses(None);
        context.is_topology_changed = true;
        self.report_change(is_first, context);
        tracing::debug!(?transport, version, "link up");
        context.events.push_back(Event::Up(self.link));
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
