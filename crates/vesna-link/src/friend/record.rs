//! The stored record of a friendship, from the invite onward.
//!
//! An invite code travels through a messenger, so its secret only opens the first connection. Over
//! that connection the inviter sends the permanent secret and binds the record to the acceptor's
//! key. Each end erases the code's secret once it knows that the other has the permanent one, so
//! a crash at any step leaves the two able to connect.

use std::fmt;
use std::net::SocketAddr;

use rand::Rng;
use serde::{Deserialize, Serialize};
use vesna_proto::LinkId;

use super::address::Address;
use super::identity::{Fingerprint, Identity, InviteKey, Secret, draw_bytes};
use super::invite::{Invite, InviteError};

/// The serial numbers between two restores of a backup: 285 years of microseconds.
pub(crate) const SERIAL_EPOCH_LEN: u64 = 1 << 53;

/// Everything that must be stored to connect to one friend.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Friend {
    #[serde(with = "hex")]
    link: [u8; LinkId::LEN],
    /// Addresses from the invite or from the owner. They are always dialed.
    pub addresses: Vec<Address>,
    /// Where the friend was last connected, then what it reported about itself.
    pub(crate) learned_addresses: Vec<SocketAddr>,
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
    /// `received_serial` of the epoch before the friend's last restore. A node that still runs in
    /// that epoch must connect, or nobody would notice that the identity runs in two places.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub(crate) previous_epoch_serial: Option<u64>,
    /// The friend's beacons up to this serial number are replays.
    pub(crate) received_beacon_serial: u64,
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
            secret: Some(Secret(draw_bytes(rng))),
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
        let secret = Some(Secret(draw_bytes(rng)));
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
            is_inviter,
            fingerprint: None,
            secret: None,
            invite_secret: None,
            invite_key: None,
            invite_expiry_time: None,
            sent_serial: 0,
            received_serial: 0,
            previous_epoch_serial: None,
            received_beacon_serial: 0,
        }
    }

    /// Skips the serial numbers that may have been used since this record was put into a backup,
    /// whatever any clock has said. The friend would take them for replays.
    pub fn skip_used_serials(&mut self) {
        self.sent_serial =
            self.sent_serial.checked_add(SERIAL_EPOCH_LEN).unwrap_or(self.sent_serial);
    }

    /// Returns whether the friend's dial with `serial` is no replay.
    pub(crate) fn is_new_serial(&self, serial: u64) -> bool {
        let is_later = |previous| serial > previous && is_same_epoch(serial, previous);
        serial > self.received_serial || self.previous_epoch_serial.is_some_and(is_later)
    }

    /// Makes the friend's dials up to `serial` replays.
    pub(crate) fn record_serial(&mut self, serial: u64) {
        if !is_same_epoch(serial, self.received_serial) {
            let lower = Some(serial.min(self.received_serial));
            self.previous_epoch_serial = self.previous_epoch_serial.max(lower);
        }
        self.received_serial = self.received_serial.max(serial);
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
    /// The caller removes the friend at that time.
    pub fn get_invite_expiry_time(&self) -> Option<u64> {
        self.invite_expiry_time
    }
}

fn is_same_epoch(serial: u64, other: u64) -> bool {
    serial / SERIAL_EPOCH_LEN == other / SERIAL_EPOCH_LEN
}

impl fmt::Debug for Friend {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("Friend(..)")
    }
}
