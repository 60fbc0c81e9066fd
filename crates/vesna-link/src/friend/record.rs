//! The stored record of a friendship, from the invite onward.
//!
//! An invite code travels through a messenger, so its secret only opens the first connection. Over
//! that connection the inviter sends the permanent secret and binds the record to the acceptor's
//! key. Each end erases the code's secret once it knows that the other has the permanent one, so
//! a crash at any step leaves the two able to connect. The invite's expiry erases only the code's
//! secret, since the acceptor may already have the permanent one.

use std::fmt;
use std::net::SocketAddr;

use rand::Rng;
use serde::{Deserialize, Serialize};
use vesna_proto::LinkId;

use super::address::Address;
use super::identity::{Fingerprint, Identity, InviteKey, Secret, generate_bytes};
use super::invite::{Invite, InviteError};
use super::serials::{SerialHistory, get_serial_time_us, resume_serial, skip_used_epochs};

/// Everything that must be stored to connect to one friend.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Friend {
    #[serde(with = "hex")]
    link: [u8; LinkId::LEN],
    /// Addresses from the invite or from the owner.
    pub addresses: Vec<Address>,
    /// Where the friend was last connected, then what it reported about itself.
    pub(crate) learned_addresses: Vec<SocketAddr>,
    /// Whether the friend has last said that it has a proxy, and so answers no direct dial.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub(crate) is_proxied: bool,
    /// Whether the friend has closed the last connection because its monthly quota is used up.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub(crate) is_over_quota: bool,
    /// Whether this record is from a backup, and has not been dialed since.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub(crate) is_restored: bool,
    /// Selects each direction's keys, and whose dial wins when both ends dial at once.
    pub(crate) is_inviter: bool,
    /// `None` while the invite is open.
    pub(crate) fingerprint: Option<Fingerprint>,
    /// `None` until the inviter has sent it.
    pub(crate) secret: Option<Secret>,
    pub(crate) invite_secret: Option<Secret>,
    /// The inviter's private half of the invite's key, or the acceptor's public half. It is erased
    /// with `invite_secret`. Invites of wire version 1 have none.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub(crate) invite_key: Option<InviteKey>,
    /// In Unix seconds; `None` once the two have connected.
    pub(crate) invite_expiry_time: Option<u64>,
    /// The serial number of our newest dial or beacon.
    pub(crate) sent_serial: u64,
    /// The friend's dials up to this serial number are replays.
    pub(crate) received_serial: u64,
    #[serde(default, skip_serializing_if = "SerialHistory::is_empty")]
    dial_history: SerialHistory,
    /// What earlier releases stored instead of `dial_history`: the highest number of the epoch before
    /// the friend's last restore. [`Self::resume_serials`] migrates it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    previous_epoch_serial: Option<u64>,
    /// The friend's beacons up to this serial number are replays.
    received_beacon_serial: u64,
    #[serde(default, skip_serializing_if = "SerialHistory::is_empty")]
    beacon_history: SerialHistory,
}

impl Friend {
    /// Creates an invite that one node can redeem until `expiry_time`, in Unix seconds, and the
    /// inviter's record for it. `addresses` are the inviter's own.
    pub fn create_invite(
        identity: &Identity,
        addresses: Vec<Address>,
        expiry_time: u64,
        rng: &mut impl Rng,
    ) -> (Self, Invite) {
        let key = InviteKey::generate(rng);
        let invite = Invite::new(
            identity.get_fingerprint(),
            key.compute_public_key(),
            expiry_time,
            addresses,
        );
        let friend = Self {
            secret: Some(Secret(generate_bytes(rng))),
            invite_secret: Some(invite.derive_secret()),
            invite_key: Some(key),
            invite_expiry_time: Some(expiry_time),
            ..Self::new(true, rng)
        };
        (friend, invite)
    }

    /// Creates the acceptor's record for `invite`. `unix_time` is in seconds.
    pub fn accept_invite(
        identity: &Identity,
        invite: &Invite,
        unix_time: u64,
        rng: &mut impl Rng,
    ) -> Result<Self, InviteError> {
        if invite.fingerprint == identity.get_fingerprint() {
            return Err(InviteError::OwnInvite);
        }
        if invite.expiry_time <= unix_time {
            return Err(InviteError::Expired);
        }
        Ok(Self {
            addresses: invite.addresses.clone(),
            fingerprint: Some(invite.fingerprint),
            invite_secret: Some(invite.derive_secret()),
            invite_key: Some(invite.public_key.clone()),
            invite_expiry_time: Some(invite.expiry_time),
            ..Self::new(false, rng)
        })
    }

    /// Creates both records of a friendship without the network. Each argument is a node's
    /// fingerprint and its own addresses; the first record is the one that the first node stores.
    pub fn create_pair(
        first: (Fingerprint, Vec<Address>),
        second: (Fingerprint, Vec<Address>),
        rng: &mut impl Rng,
    ) -> (Self, Self) {
        let secret = Some(Secret(generate_bytes(rng)));
        let mut create_record = |is_inviter, (fingerprint, addresses)| Self {
            addresses,
            fingerprint: Some(fingerprint),
            secret: secret.clone(),
            ..Self::new(is_inviter, rng)
        };
        (create_record(true, second), create_record(false, first))
    }

    fn new(is_inviter: bool, rng: &mut impl Rng) -> Self {
        Self {
            link: LinkId::generate(rng).to_bytes(),
            addresses: Vec::new(),
            learned_addresses: Vec::new(),
            is_proxied: false,
            is_over_quota: false,
            is_restored: false,
            is_inviter,
            fingerprint: None,
            secret: None,
            invite_secret: None,
            invite_key: None,
            invite_expiry_time: None,
            sent_serial: 0,
            received_serial: 0,
            dial_history: SerialHistory::default(),
            previous_epoch_serial: None,
            received_beacon_serial: 0,
            beacon_history: SerialHistory::default(),
        }
    }

    /// Skips the serial numbers that may have been used since this record was put into a backup,
    /// whatever any clock has said. The friend would take them for replays.
    pub fn skip_used_serials(&mut self) {
        self.sent_serial = skip_used_epochs(self.sent_serial);
        self.is_restored = true;
    }

    /// Adds what `other`, another stored version of this record, knows. Either may be the later one.
    pub fn merge(&mut self, mut other: Self) {
        let get_progress = |it: &Self| (it.invite_expiry_time.is_none(), it.received_serial);
        if get_progress(&other) >= get_progress(self) {
            std::mem::swap(self, &mut other);
        }
        self.sent_serial = self.sent_serial.max(other.sent_serial);
        // A direct dial to a friend with a proxy would show the friendship.
        self.is_proxied |= other.is_proxied;
        // Anyone who saw the code of an open invite could have raised its serial numbers.
        if other.invite_expiry_time.is_none()
            && other.received_beacon_serial > self.received_beacon_serial
        {
            self.received_beacon_serial = other.received_beacon_serial;
            self.beacon_history = other.beacon_history;
        }
        // The next connection replaces the learned addresses.
        other.learned_addresses.retain(|address| !self.learned_addresses.contains(address));
        self.learned_addresses.append(&mut other.learned_addresses);
        other.addresses.retain(|address| !self.addresses.contains(address));
        self.addresses.append(&mut other.addresses);
    }

    /// Returns whether this record was in use after the friend's last dial of `other`, a record of the
    /// same friend with another secret. It is false if the friend has never dialed `other`.
    pub fn is_used_after(&self, other: &Self) -> bool {
        let get_dial_time_us = |it: &Self| get_serial_time_us(it.received_serial);
        let used_at_us = get_dial_time_us(self).max(get_serial_time_us(self.sent_serial));
        other.received_serial > 0 && used_at_us > get_dial_time_us(other)
    }

    /// Prepares a stored record for use at the wall clock `now_us`.
    pub(crate) fn resume_serials(&mut self, now_us: u64) {
        self.sent_serial = resume_serial(self.sent_serial, now_us);
        if let Some(serial) = self.previous_epoch_serial.take() {
            self.dial_history.open_epoch(serial);
        }
    }

    /// Returns whether the friend's dial with `serial` is no replay.
    pub(crate) fn is_new_serial(&self, serial: u64, now_us: u64) -> bool {
        self.dial_history.is_new_serial(self.received_serial, serial, now_us)
    }

    /// Makes the friend's dials up to `serial` replays.
    pub(crate) fn record_serial(&mut self, serial: u64, now_us: u64) {
        self.dial_history.record_serial(&mut self.received_serial, serial, now_us);
    }

    /// Makes the friend's beacons up to `serial` replays. Returns whether `serial` was none before.
    pub(crate) fn record_beacon_serial(&mut self, serial: u64, now_us: u64) -> bool {
        let (history, highest) = (&mut self.beacon_history, &mut self.received_beacon_serial);
        let is_new = history.is_new_serial(*highest, serial, now_us);
        history.record_serial(highest, serial, now_us);
        is_new
    }

    /// Makes the friend's dials and beacons up to `serial`, which a connection has carried, replays.
    pub(crate) fn record_connection_serial(&mut self, serial: u64, now_us: u64) {
        self.record_serial(serial, now_us);
        self.record_beacon_serial(serial, now_us);
    }

    /// Ends the invite at the first connection.
    pub(crate) fn complete_invite(&mut self) {
        self.invite_secret = None;
        self.invite_key = None;
        self.invite_expiry_time = None;
        // Anyone who saw the code could have raised these, and its packets are void now.
        (self.received_serial, self.dial_history) = Default::default();
        (self.received_beacon_serial, self.beacon_history) = Default::default();
    }

    /// Makes the invite's code void for good. An acceptor that has proved its key by then, and
    /// received the permanent secret, can still connect.
    pub fn expire_invite(&mut self) {
        self.invite_secret = None;
        self.invite_key = None;
        self.secret.take_if(|_| self.fingerprint.is_none());
    }

    /// Returns whether the invite's code can open a connection.
    pub fn is_invite_open(&self) -> bool {
        self.invite_secret.is_some()
    }

    /// Returns whether the record has any secret with which to connect.
    pub fn has_secret(&self) -> bool {
        self.secret.is_some() || self.is_invite_open()
    }

    /// Returns the port on which the friend most probably listens. A NAT may have changed that of a
    /// public address.
    pub fn find_listen_port(&self) -> Option<u16> {
        let learned = self.learned_addresses.iter();
        let stored_ports = self.addresses.iter().rev().map(|address| match address {
            Address::Ip(address) => address.port(),
            Address::Host(_, port) => *port,
        });
        let private =
            learned.clone().rev().filter(|address| super::own_addresses::is_private(address));
        private
            .map(SocketAddr::port)
            .chain(stored_ports)
            .chain(learned.rev().map(SocketAddr::port))
            .next()
    }

    /// Returns the link number.
    pub fn get_link(&self) -> LinkId {
        LinkId::from_bytes(self.link)
    }

    /// Returns the friend's fingerprint, or `None` while our invite is open.
    pub fn get_fingerprint(&self) -> Option<Fingerprint> {
        self.fingerprint
    }

    /// Returns when the invite expires, in Unix seconds, or `None` once the two have connected.
    ///
    /// The caller calls [`Self::expire_invite`] at that time.
    pub fn get_invite_expiry_time(&self) -> Option<u64> {
        self.invite_expiry_time
    }
}

impl fmt::Debug for Friend {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("Friend(..)")
    }
}
