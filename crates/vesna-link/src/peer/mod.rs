//! One friend: its record, its handshakes and its connection.

mod copies;
mod dial;
pub(crate) mod download_share;
mod freezes;
mod handshake;
mod keys;
mod receive;
mod schedule;
mod trial;

use std::net::SocketAddr;
use std::time::{Duration, Instant};

use vesna_proto::{Beacon, LinkId};

use crate::event::{Event, LinkStatus, OfflineReason, Transport};
use crate::friend::beacon::PROXY_MARKER;
use crate::friend::identity::Fingerprint;
use crate::friend::own_addresses::{is_dialable, is_private};
use crate::friend::proxy::Proxy;
use crate::friend::record::Friend;
use crate::friend::serials::get_next_serial;
use crate::io::socket::Socket;
use crate::transport::connection::Connection;
use crate::transport::quic::session::Session;
use crate::transport::signal::Signal;

use crate::transport::Context;
use copies::CopyBackoff;
use download_share::DownloadShare;
use freezes::FreezeSeries;
use handshake::Handshake;
use keys::{Keyring, OpenedBeacon};
pub(crate) use receive::Arrival;
use schedule::DialSchedule;

/// Longer than the longest pause between a friend's dials.
const EVIDENCE_LIFETIME: Duration = Duration::from_secs(60);

pub(crate) struct Peer {
    pub(crate) link: LinkId,
    pub(crate) friend: Friend,
    /// The proxy for this friend alone.
    pub(crate) proxy: Option<Proxy>,
    /// The only identity that may redeem the open invite, if that is known.
    pub(crate) expected_fingerprint: Option<Fingerprint>,
    keys: Keyring,
    schedule: DialSchedule,
    freezes: FreezeSeries,
    copies: CopyBackoff,
    /// At most one for each transport and direction, except for TCP dials that have had no reply.
    handshakes: Vec<Handshake>,
    /// Addresses that are not stored, newest first.
    candidates: Vec<SocketAddr>,
    pub(crate) connection: Option<Box<Connection>>,
    /// The friend's process, as of the last connection.
    instance: u64,
    /// The dials of a record that has just been restored, until it connects.
    restored_dial_count: Option<u32>,
    offline_reason: OfflineReason,
    offline_reason_time: Instant,
    /// IP bytes, without those of the current connection.
    sent_bytes: u64,
    /// IP bytes, without those of the current TCP connections.
    pub(crate) received_bytes: u64,
    pub(crate) download_share: DownloadShare,
    /// The last [`Event::LinkRate`].
    pub(crate) reported_rate: u64,
}

impl Peer {
    pub(crate) fn new(now: Instant, mut friend: Friend) -> Self {
        Self {
            restored_dial_count: std::mem::take(&mut friend.is_restored).then_some(0),
            link: friend.get_link(),
            keys: Keyring::new(&friend),
            friend,
            proxy: None,
            expected_fingerprint: None,
            schedule: DialSchedule::new(now),
            freezes: FreezeSeries::new(now),
            copies: CopyBackoff::new(now),
            handshakes: Vec::new(),
            candidates: Vec::new(),
            connection: None,
            instance: 0,
            offline_reason: OfflineReason::NoReply,
            offline_reason_time: now,
            sent_bytes: 0,
            received_bytes: 0,
            download_share: DownloadShare::default(),
            reported_rate: 0,
        }
    }

    /// Returns the proxy outside of which nothing may be sent to this friend.
    pub(crate) fn get_proxy<'a>(&'a self, context: &'a Context) -> Option<&'a Proxy> {
        self.proxy.as_ref().or(context.proxy.as_ref())
    }

    pub(crate) fn get_status(&self) -> LinkStatus {
        let connection = self.connection.as_deref();
        let quic = connection.and_then(|connection| connection.session.quic.connection.as_ref());
        LinkStatus {
            offline_reason: connection.is_none().then(|| self.get_offline_reason()),
            is_filtered: self.freezes.is_filtered(),
            transport: connection.map(Connection::get_transport),
            address: connection.and_then(Connection::get_address),
            instance: connection.map(|_| self.instance),
            round_trip_time: quic.map(|quic| quic.rtt()),
            sent_bytes: self.sent_bytes
                + connection.map_or(0, |connection| connection.session.sent_bytes),
            received_bytes: self.count_received_bytes(),
        }
    }

    /// Returns the friend's address on the current connection, which a bridge's is not.
    pub(crate) fn get_address(&self) -> Option<SocketAddr> {
        let has_bridge = self.proxy.as_ref().is_some_and(|proxy| proxy.target.is_some());
        self.connection.as_ref()?.get_address().filter(|_| !has_bridge)
    }

    /// Returns the IP bytes received since the start.
    pub(crate) fn count_received_bytes(&self) -> u64 {
        self.received_bytes
            + self.connection.as_ref().map_or(0, |connection| connection.session.received_tcp_bytes)
    }

    /// Reads the TCP connections, acts on what has arrived, and runs the timers.
    pub(crate) fn advance(&mut self, now: Instant, socket: &mut dyn Socket, context: &mut Context) {
        self.handshakes.iter_mut().for_each(|handshake| handshake.receive_tcp(now, context));
        let old_instance = self.connection.is_some().then_some(self.instance);
        self.advance_handshakes(now, context);
        if let Some(old_instance) = old_instance.filter(|&old| old != self.instance) {
            self.copies.record_replacement(now, old_instance, self.instance);
        }
        if let Err(reason) = self.advance_connection(now, socket, context) {
            if reason == OfflineReason::NoReply {
                self.schedule.record_timeout(now);
            }
            self.handle_failure(now, reason, context);
        }
        self.freezes.advance(now, self.connection.as_deref().map(Connection::get_last_ack_time));
    }

    /// Returns whether the friend's dial with `serial` is to be answered.
    fn may_accept_dial(&self, now: Instant, serial: u64, context: &Context) -> bool {
        !(self.connection.is_some() && self.copies.is_holding(now))
            && self.is_new_dial(now, serial, context)
    }

    /// Drops the connection and the handshakes, and dials again. With a proxy, the connection's last
    /// packet tells the friend to stop dialing, since the proxy may not connect for a long time.
    pub(crate) fn reconnect(&mut self, now: Instant, context: &mut Context) {
        let has_proxy = self.get_proxy(context).is_some();
        let reason = if has_proxy { OfflineReason::FriendHasProxy } else { OfflineReason::NoReply };
        self.disconnect(now, reason, context);
        self.handshakes.clear();
        self.schedule = DialSchedule::new(now);
        self.offline_reason = OfflineReason::NoReply;
        self.freezes = FreezeSeries::new(now);
    }

    /// Ends the connection, if there is one.
    pub(crate) fn disconnect(
        &mut self,
        now: Instant,
        reason: OfflineReason,
        context: &mut Context,
    ) {
        let Some(connection) = self.connection.take() else { return };
        tracing::debug!(%reason, "link down");
        match reason {
            OfflineReason::NoReply => {
                let is_reset = connection.session.carrier.is_closed();
                self.freezes.record_loss(now, connection.get_last_ack_time(), is_reset);
            }
            _ => self.freezes = FreezeSeries::new(now),
        }
        self.record_traffic(&connection.session);
        connection.session.close(now, reason, context);
        self.offline_reason = reason;
        self.offline_reason_time = now;
        self.schedule.record_down(now, reason);
        context.stats.down_count += 1;
        context.is_topology_changed = true;
        context.events.push_back(Event::Down(self.link));
    }

    /// Tells the friend which serial numbers this node's clock gives now. Otherwise the friend would
    /// take its dials for replays once a copy of this node has begun a later epoch.
    pub(crate) fn report_clock(&mut self, now: Instant, context: &mut Context) {
        let serial = self.connection.is_some().then(|| self.take_serial(now, context));
        if let (Some(connection), Some(serial)) = (&mut self.connection, serial) {
            connection.session.push_signal(&Signal::Serial(serial));
            self.report_change(false, context);
        }
    }

    pub(crate) fn seal_beacon(
        &mut self,
        now: Instant,
        addresses: &[SocketAddr],
        context: &mut Context,
    ) -> Option<Beacon> {
        let serial = self.take_serial(now, context);
        self.report_change(false, context);
        self.keys.seal_beacon(serial, addresses, &mut context.rng)
    }

    /// Returns whether `beacon` is a fresh one from this friend, with addresses that `is_accepted`.
    pub(crate) fn handle_beacon(
        &mut self,
        now: Instant,
        beacon: &Beacon,
        is_accepted: &dyn Fn(&[SocketAddr]) -> bool,
        context: &mut Context,
    ) -> bool {
        let Some(OpenedBeacon { serial, addresses }) =
            self.keys.open_beacon(beacon).filter(|opened| is_accepted(&opened.addresses))
        else {
            return false;
        };
        if let Some(serial) = serial {
            if !self.friend.record_beacon_serial(serial, context.get_unix_micros(now)) {
                return false;
            }
            self.friend.is_over_quota = false;
            if addresses == [PROXY_MARKER] {
                self.record_friend_proxy();
            }
            self.report_change(false, context);
        }
        self.store_candidates(addresses.into_iter().filter(is_dialable));
        self.dial_now(now);
        true
    }

    /// Ends a connection that has failed, or that the friend has closed.
    fn handle_failure(&mut self, now: Instant, reason: OfflineReason, context: &mut Context) {
        self.disconnect(now, reason, context);
        if reason == OfflineReason::FriendHasProxy {
            self.record_friend_proxy();
            self.report_change(false, context);
        } else if reason == OfflineReason::FriendOverQuota {
            self.friend.is_over_quota = true;
            self.report_change(false, context);
        }
    }

    /// Ends the direct dials to every address that is known so far.
    fn record_friend_proxy(&mut self) {
        self.friend.is_proxied = true;
        self.candidates.clear();
    }

    fn advance_connection(
        &mut self,
        now: Instant,
        socket: &mut dyn Socket,
        context: &mut Context,
    ) -> Result<(), OfflineReason> {
        let Some(connection) = &mut self.connection else { return Ok(()) };
        connection.receive_tcp(now, socket, context);
        connection.is_throttling_ignored = self.schedule.is_throttling_ignored(now);
        connection.advance(now, context)?;
        let (mut advertised, mut serial) = (None, None);
        while let Some(signal) = connection.session.signals.pop_front() {
            match signal {
                Signal::Hello(_) => return Err(OfflineReason::Malformed),
                Signal::Addresses { observed, own } => {
                    if connection.observed_address.replace(observed) != Some(observed) {
                        connection.report_arrival_ip =
                            connection.arrival_ip.or(connection.report_arrival_ip);
                    }
                    advertised = Some(own);
                }
                Signal::ProbeReport(report) => connection.handle_probe_report(now, report, context),
                Signal::RateLimit(rate) => connection.path.set_friend_limit(rate),
                Signal::UdpThrottled(false) if connection.get_transport() == Transport::Tcp => {
                    self.schedule.revert_move_to_tcp(now);
                }
                Signal::UdpThrottled(is_throttled) => connection.is_friend_throttled = is_throttled,
                Signal::Padding(_) => {}
                Signal::ResetRequest => connection.permit_resets(),
                Signal::ResetPermission => connection.stale_bulk.record_permission(),
                Signal::Serial(number) => serial = Some(number),
                Signal::StreamLimit(limit) => {
                    if let Some(group) = connection.session.carrier.as_tcp() {
                        group.friend_limit = limit;
                        context.is_iteration_due = true;
                    }
                }
            }
        }
        self.schedule.is_udp_throttled = connection.is_udp_throttled();
        if let Some(rate) = connection.get_policed_rate()
            && self.schedule.record_policed_rate(now, rate)
        {
            connection.session.push_signal(&Signal::UdpThrottled(false));
        }
        if let Some(serial) = serial {
            self.friend.record_connection_serial(serial, context.get_unix_micros(now));
            self.report_change(false, context);
        }
        if advertised.is_some() {
            self.update_addresses(advertised, context);
        }
        Ok(())
    }

    fn update_addresses(&mut self, advertised: Option<Vec<SocketAddr>>, context: &mut Context) {
        context.is_topology_changed = true;
        if self.store_addresses(advertised) {
            self.report_change(false, context);
        }
    }

    /// Stores the connection's address, followed by those that the friend has advertised. Returns
    /// whether that changed the record.
    ///
    /// A friend on the local network advertises no public address that this node does not observe,
    /// so the last public one of each family is kept until the friend has another.
    fn store_addresses(&mut self, advertised: Option<Vec<SocketAddr>>) -> bool {
        let old = &self.friend.learned_addresses;
        let current = self.get_address().filter(is_dialable).or(old.first().copied());
        let others = advertised.unwrap_or_else(|| old.iter().skip(1).copied().collect());
        let others =
            others.into_iter().filter(|address| Some(*address) != current && is_dialable(address));
        let mut addresses: Vec<_> = current.into_iter().chain(others).collect();
        if current.is_some_and(|address| is_private(&address) && !address.ip().is_loopback()) {
            for is_ipv4 in [true, false] {
                let is_public = |own: &&SocketAddr| own.is_ipv4() == is_ipv4 && !is_private(own);
                if !addresses.iter().any(|own| is_public(&own)) {
                    addresses.extend(old.iter().find(is_public));
                }
            }
        }
        let is_changed = addresses != *old;
        self.friend.learned_addresses = addresses;
        is_changed
    }

    /// An unanswered dial says less than any other evidence, so it replaces only old evidence.
    fn set_offline_reason(&mut self, now: Instant, reason: OfflineReason) {
        if reason != OfflineReason::NoReply || now >= self.offline_reason_time + EVIDENCE_LIFETIME {
            self.offline_reason = reason;
            self.offline_reason_time = now;
        }
    }

    /// Keeps the byte counts of a session that is ending.
    fn record_traffic(&mut self, session: &Session) {
        self.sent_bytes += session.sent_bytes;
        self.received_bytes += session.received_tcp_bytes;
    }

    fn take_serial(&mut self, now: Instant, context: &Context) -> u64 {
        self.friend.sent_serial =
            get_next_serial(self.friend.sent_serial, context.get_unix_micros(now));
        self.friend.sent_serial
    }

    fn report_change(&self, is_urgent: bool, context: &mut Context) {
        let friend = Box::new(self.friend.clone());
        context.events.push_back(Event::FriendChanged { friend, is_urgent });
    }
}
