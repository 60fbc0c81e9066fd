//! One friend: its record, its handshakes and its connection.

mod dial;
mod keys;

use std::net::SocketAddr;
use std::time::{Duration, Instant};

use vesna_proto::wire::DecodeError;
use vesna_proto::{Beacon, LinkId};

use crate::context::Context;
use crate::event::{Event, LinkStatus, OfflineReason};
use crate::friend::own_addresses::is_dialable;
use crate::friend::record::Friend;
use crate::links::download_limit::DownloadShare;
use crate::transport::connection::Connection;
use crate::transport::quic::envelope::{ENVELOPE_VERSION, Envelope};
use crate::transport::signal::Signal;

use dial::Dialer;
use keys::{Keyring, OpenedBeacon};

/// Longer than the longest pause between a friend's dials.
const EVIDENCE_LIFETIME: Duration = Duration::from_secs(60);

pub(crate) struct Peer {
    pub(crate) link: LinkId,
    pub(crate) friend: Friend,
    keys: Keyring,
    dialer: Dialer,
    pub(crate) connection: Option<Box<Connection>>,
    /// The friend's process, as of the last connection.
    instance: u64,
    offline_reason: OfflineReason,
    offline_reason_time: Instant,
    /// IP bytes, without those of the current connection.
    sent_bytes: u64,
    /// IP bytes.
    pub(crate) received_bytes: u64,
    pub(crate) download_share: DownloadShare,
    /// The last [`Event::LinkRate`].
    pub(crate) reported_rate: u64,
}

impl Peer {
    pub(crate) fn new(now: Instant, friend: Friend) -> Self {
        Self {
            link: friend.get_link(),
            keys: Keyring::new(&friend),
            friend,
            dialer: Dialer::new(now),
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

    pub(crate) fn get_status(&self) -> LinkStatus {
        let connection = self.connection.as_deref();
        let quic = connection.and_then(|connection| connection.session.quic.connection.as_ref());
        LinkStatus {
            offline_reason: connection.is_none().then(|| self.get_offline_reason()),
            address: connection.map(Connection::get_address),
            instance: connection.map(|_| self.instance),
            round_trip_time: quic.map(|quic| quic.min_rtt()),
            sent_bytes: self.sent_bytes + connection.map_or(0, |up| up.session.sent_bytes),
            received_bytes: self.received_bytes,
        }
    }

    /// Returns whether `datagram` is a masked packet of this friend's connection.
    pub(crate) fn handle_masked(
        &mut self,
        time: Instant,
        source: SocketAddr,
        datagram: &mut [u8],
        context: &mut Context,
    ) -> bool {
        let Some(connection) = &mut self.connection else { return false };
        let Some(trailer) = connection.session.handle_masked(time, datagram) else { return false };
        if trailer.is_some_and(|trailer| connection.handle_trailer(time, source, trailer, context))
        {
            self.learn_addresses(None, context);
        }
        true
    }

    /// Returns whether `datagram` is sealed by this friend or belongs to one of its handshakes.
    pub(crate) fn handle_other(
        &mut self,
        time: Instant,
        source: SocketAddr,
        datagram: &mut [u8],
        context: &mut Context,
    ) -> bool {
        if self.dialer.handle_masked(time, datagram) {
            return true;
        }
        let mut buffer = std::mem::take(&mut context.buffers[0]);
        let is_sealed = self.handle_sealed(time, source, datagram, &mut buffer, context).is_some();
        context.buffers[0] = buffer;
        is_sealed
    }

    /// Acts on what has arrived, and runs the timers.
    pub(crate) fn advance(&mut self, now: Instant, context: &mut Context) {
        self.advance_handshakes(now, context);
        if let Err(reason) = self.advance_connection(now, context) {
            self.disconnect(now, reason, context);
        }
        self.start_due_dial(now, context);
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
        self.sent_bytes += connection.session.sent_bytes;
        connection.session.close(now, reason, context);
        (self.offline_reason, self.offline_reason_time) = (reason, now);
        self.dialer.reset_backoff(now, reason);
        context.stats.down_count += 1;
        context.is_topology_changed = true;
        context.events.push_back(Event::Down(self.link));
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

    /// Returns whether `beacon` is a fresh one from this friend.
    pub(crate) fn handle_beacon(
        &mut self,
        now: Instant,
        beacon: &Beacon,
        context: &mut Context,
    ) -> bool {
        let Some(OpenedBeacon { serial, addresses }) = self.keys.open_beacon(beacon) else {
            return false;
        };
        if let Some(serial) = serial {
            if serial <= self.friend.received_beacon_serial {
                return false;
            }
            self.friend.received_beacon_serial = serial;
            self.report_change(false, context);
        }
        self.dialer.add_candidates(addresses.into_iter().filter(is_dialable));
        self.dial_now(now);
        true
    }

    /// Returns `None` if this friend did not seal `datagram`.
    fn handle_sealed(
        &mut self,
        time: Instant,
        source: SocketAddr,
        datagram: &[u8],
        buffer: &mut Vec<u8>,
        context: &mut Context,
    ) -> Option<()> {
        // A first connection keeps the invite's keys after the record has dropped them.
        if let Some(connection) = &mut self.connection
            && let Some(plaintext) = connection.session.sealer.keys.open(datagram, buffer)
            && connection.handle_envelope(time, Envelope::decode(plaintext).ok()?)
        {
            return Some(());
        }
        let (secret, is_dial_allowed) = self.keys.open_datagram(datagram, buffer)?;
        match Envelope::decode(buffer) {
            Ok(Envelope::Handshake(packet)) if is_dial_allowed || !packet.is_from_dialer => {
                self.handle_handshake(time, source, &secret, packet, context)
            }
            Err(DecodeError::UnsupportedVersion(..ENVELOPE_VERSION)) => {
                self.set_offline_reason(time, OfflineReason::FriendOutdated)
            }
            Ok(_) | Err(_) => {}
        }
        Some(())
    }

    fn advance_connection(
        &mut self,
        now: Instant,
        context: &mut Context,
    ) -> Result<(), OfflineReason> {
        let Some(connection) = &mut self.connection else { return Ok(()) };
        connection.advance(now, context)?;
        let mut advertised = None;
        while let Some(signal) = connection.session.signals.pop_front() {
            match signal {
                Signal::Hello(_) => return Err(OfflineReason::Malformed),
                Signal::Addresses { observed, own } => {
                    connection.observed_address = Some(observed);
                    advertised = Some(own);
                }
                Signal::ProbeReport(report) => {
                    let delays = &connection.session.delays;
                    connection.path.handle_probe_report(report, delays, &mut context.uplink);
                }
                Signal::RateLimit(rate) => connection.path.set_friend_limit(rate),
            }
        }
        if advertised.is_some() {
            self.learn_addresses(advertised, context);
        }
        Ok(())
    }

    /// Stores the connection's address, followed by those that the friend has advertised.
    fn learn_addresses(&mut self, advertised: Option<Vec<SocketAddr>>, context: &mut Context) {
        let Some(connection) = &self.connection else { return };
        let current = connection.get_address();
        let old = &self.friend.learned_addresses;
        let others = advertised.unwrap_or_else(|| old.iter().skip(1).copied().collect());
        let others =
            others.into_iter().filter(|address| *address != current && is_dialable(address));
        let addresses: Vec<_> = [current].into_iter().chain(others).collect();
        context.is_topology_changed = true;
        if addresses != *old {
            self.friend.learned_addresses = addresses;
            self.report_change(false, context);
        }
    }

    /// An unanswered dial says less than any other evidence, so it replaces only old evidence.
    fn set_offline_reason(&mut self, now: Instant, reason: OfflineReason) {
        if reason != OfflineReason::NoReply || now >= self.offline_reason_time + EVIDENCE_LIFETIME {
            (self.offline_reason, self.offline_reason_time) = (reason, now);
        }
    }

    fn take_serial(&mut self, now: Instant, context: &Context) -> u64 {
        self.friend.sent_serial = context.get_next_serial(now, self.friend.sent_serial);
        self.friend.sent_serial
    }

    fn report_change(&self, is_urgent: bool, context: &mut Context) {
        let friend = Box::new(self.friend.clone());
        context.events.push_back(Event::FriendChanged { friend, is_urgent });
    }
}
