//! The secrets that a friendship has at one time, and what each may be used for.
//!
//! | Secret | Known to | Who dials with it | Beacons |
//! | --- | --- | --- | --- |
//! | Permanent | the two friends | both | yes |
//! | Pairing, from the acceptor's last beacon | the two friends | the inviter | the inviter's |
//! | The invite's | every holder of the code | the acceptor | no |
//!
//! So a holder of the code can neither make the acceptor dial, nor get a reply from it.

use std::net::SocketAddr;

use rand::Rng;
use vesna_proto::Beacon;

use crate::event::Transport;
use crate::friend::beacon::{BeaconKeys, open_pairing_beacon, seal_pairing_beacon};
use crate::friend::identity::{InviteKey, Secret};
use crate::friend::record::Friend;
use crate::transport::quic::mask::SealKeys;

pub(super) struct Keyring {
    is_inviter: bool,
    permanent: Option<Keys>,
    pairing: Option<Keys>,
    invite: Option<Keys>,
    /// The invite's public key, and the inviter's private half of it.
    invite_keys: Option<(InviteKey, Option<InviteKey>)>,
    /// The counts of dials and beacons rotate through the secrets while the friend may know either of two.
    dial_counts: [usize; Transport::ALL.len()],
    beacon_count: usize,
}

struct Keys {
    secret: Secret,
    seal: SealKeys,
    beacon: BeaconKeys,
}

/// The contents of an authentic beacon.
pub(super) struct OpenedBeacon {
    /// A pairing beacon has none.
    pub(super) serial: Option<u64>,
    pub(super) addresses: Vec<SocketAddr>,
}

impl Keyring {
    pub(super) fn new(friend: &Friend) -> Self {
        let is_inviter = friend.is_inviter;
        let derive = |secret: &Secret| Keys::new(secret.clone(), is_inviter);
        Self {
            is_inviter,
            // Nobody but the inviter knows the permanent secret while the invite is open.
            permanent: friend.fingerprint.and(friend.secret.as_ref()).map(derive),
            pairing: None,
            invite: friend.invite_secret.as_ref().map(derive),
            invite_keys: friend.invite_key.clone().map(|key| {
                if is_inviter { (key.compute_public_key(), Some(key)) } else { (key, None) }
            }),
            dial_counts: Default::default(),
            beacon_count: 0,
        }
    }

    /// Takes over a changed record. The pairing secret lasts as long as the invite.
    pub(super) fn update(&mut self, friend: &Friend) {
        let pairing = self.pairing.take().filter(|_| friend.invite_secret.is_some());
        *self = Self { pairing, ..Self::new(friend) };
    }

    /// Returns the secret for the next dial. An inviter's dial with the invite's secret is never
    /// answered, but opens the inviter's NAT.
    pub(super) fn select_dial_secret(&mut self, transport: Transport) -> Option<Secret> {
        let temporary = self.pairing.as_ref().filter(|_| self.is_inviter).or(self.invite.as_ref());
        let keys = select_next(
            [self.permanent.as_ref(), temporary],
            &mut self.dial_counts[transport as usize],
        )?;
        Some(keys.secret.clone())
    }

    /// Decrypts `datagram` into `buffer`. Returns the secret that it was sealed with, and whether
    /// the friend may dial with that.
    pub(super) fn open_datagram(
        &self,
        datagram: &[u8],
        buffer: &mut Vec<u8>,
    ) -> Option<(Secret, bool)> {
        self.iter_keys().find_map(|(keys, is_dial_allowed)| {
            keys.seal.open(datagram, buffer).map(|_| (keys.secret.clone(), is_dial_allowed))
        })
    }

    /// Returns the secrets with which the friend may dial.
    pub(super) fn iter_accepted_secrets(&self) -> impl Iterator<Item = &Secret> {
        self.iter_keys()
            .filter_map(|(keys, is_dial_allowed)| is_dial_allowed.then_some(&keys.secret))
    }

    fn iter_keys(&self) -> impl Iterator<Item = (&Keys, bool)> {
        let all = [(&self.permanent, true), (&self.pairing, true), (&self.invite, self.is_inviter)];
        all.into_iter()
            .filter_map(|(keys, is_dial_allowed)| Some((keys.as_ref()?, is_dial_allowed)))
    }

    pub(super) fn seal_beacon(
        &mut self,
        serial: u64,
        addresses: &[SocketAddr],
        rng: &mut impl Rng,
    ) -> Option<Beacon> {
        if let Some((public_key, None)) = &self.invite_keys {
            let (beacon, secret) = seal_pairing_beacon(public_key, addresses, rng);
            self.pairing = Some(Keys::new(secret, self.is_inviter));
            return Some(beacon);
        }
        let all = [self.permanent.as_ref(), self.pairing.as_ref()];
        Some(select_next(all, &mut self.beacon_count)?.beacon.seal(serial, addresses))
    }

    /// Returns `None` unless the friend sealed `beacon`, and for a repeat of the last pairing
    /// beacon.
    pub(super) fn open_beacon(&mut self, beacon: &Beacon) -> Option<OpenedBeacon> {
        let mut all = self.permanent.iter().chain(&self.pairing);
        if let Some((serial, addresses)) = all.find_map(|keys| keys.beacon.open(beacon)) {
            return Some(OpenedBeacon { serial: Some(serial), addresses });
        }
        let (public_key, private_key) = self.invite_keys.as_ref()?;
        let (secret, addresses) = open_pairing_beacon(private_key.as_ref()?, public_key, beacon)?;
        let old = self.pairing.replace(Keys::new(secret.clone(), self.is_inviter));
        old.is_none_or(|old| old.secret != secret)
            .then_some(OpenedBeacon { serial: None, addresses })
    }
}

impl Keys {
    fn new(secret: Secret, is_inviter: bool) -> Self {
        Self {
            seal: SealKeys::new(&secret, is_inviter),
            beacon: BeaconKeys::new(&secret, is_inviter),
            secret,
        }
    }
}

/// Alternates between those of `all` that exist.
fn select_next<'a>(all: [Option<&'a Keys>; 2], use_count: &mut usize) -> Option<&'a Keys> {
    let index = *use_count % 2;
    *use_count += 1;
    all[index].or(all[1 - index])
}
