//! Beacons, which carry a node's addresses through the mesh to one friend.
//!
//! | Kind | Layout, in bytes |
//! | --- | --- |
//! | Keyed | token (16), then encrypted: addresses (30) with an unused byte at offset 31, MAC (8) |
//! | Pairing | a new X25519 public key (32), then encrypted: addresses (19), MAC (4) |
//!
//! The token is AES of a serial number and eight zero bytes, so one decryption recognizes it. The
//! MAC keeps a relay from inserting its own address, which would reveal who dials it.
//!
//! An acceptor sends pairing beacons, because others may read its invite code. They are encrypted
//! to the invite's key, whose private half only the inviter has, until the two have connected. The
//! key agreement also yields a secret for the inviter's answer.

use std::net::{IpAddr, Ipv4Addr, SocketAddr};

use aes::cipher::{BlockCipherDecrypt, BlockCipherEncrypt, KeyInit};
use aes::{Aes128Dec, Aes128Enc};
use rand::Rng;
use vesna_proto::wire::Reader;
use vesna_proto::{BEACON_LEN, Beacon};

use super::address::{read_socket_address, write_socket_address};
use super::identity::{InviteKey, Secret, apply_keystream, derive_bytes};

/// The only address in the beacon of a node that has a proxy for its recipient. Release 0.3.0 ignores
/// it, since it cannot be dialed.
pub(crate) const PROXY_MARKER: SocketAddr = SocketAddr::new(IpAddr::V4(Ipv4Addr::UNSPECIFIED), 1);

const TOKEN_LEN: usize = 16;
const MAC_LEN: usize = 8;

/// The byte of a keyed beacon's body that the flood may alter.
const UNUSED_INDEX: usize = 31 - TOKEN_LEN;
const ADDRESSES_LEN: usize = BEACON_LEN - TOKEN_LEN - MAC_LEN - 1;

/// Leaves room for an IPv6 address. Each attempt to forge the MAC costs a flood.
const PAIRING_MAC_LEN: usize = 4;
const PAIRING_ADDRESSES_LEN: usize = BEACON_LEN - InviteKey::LEN - PAIRING_MAC_LEN;

const TOKEN_CONTEXT: &str = "vesna 1 beacon token";

/// The keys of one secret's beacons, in both directions.
pub(crate) struct BeaconKeys {
    secret: Secret,
    is_inviter: bool,
    receive: Aes128Dec,
}

impl BeaconKeys {
    pub(crate) fn new(secret: &Secret, is_inviter: bool) -> Self {
        let key: [u8; 16] = secret.derive_key(TOKEN_CONTEXT, !is_inviter, 0);
        Self { secret: secret.clone(), is_inviter, receive: Aes128Dec::new(&key.into()) }
    }

    /// Seals as many of `addresses` as fit. `serial` must never repeat.
    pub(crate) fn seal(&self, serial: u64, addresses: &[SocketAddr]) -> Beacon {
        let mut body = encode_addresses(addresses, ADDRESSES_LEN);
        body.extend(self.compute_mac(self.is_inviter, serial, &body));
        body.insert(UNUSED_INDEX, 0);
        self.apply_keystream(self.is_inviter, serial, &mut body);

        let key: [u8; 16] = self.secret.derive_key(TOKEN_CONTEXT, self.is_inviter, 0);
        let mut token = u128::from(serial).to_be_bytes();
        Aes128Enc::new(&key.into()).encrypt_block((&mut token).into());
        join_parts(&token, &body)
    }

    /// Returns the serial number and the addresses, if the friend sealed `beacon`.
    pub(crate) fn open(&self, beacon: &Beacon) -> Option<(u64, Vec<SocketAddr>)> {
        let (&(mut token), body) = beacon.split_first_chunk::<TOKEN_LEN>()?;
        self.receive.decrypt_block((&mut token).into());
        let serial = u64::try_from(u128::from_be_bytes(token)).ok()?;
        let mut body = body.to_vec();
        self.apply_keystream(!self.is_inviter, serial, &mut body);
        body.remove(UNUSED_INDEX);
        let (addresses, mac) = body.split_last_chunk()?;
        (*mac == self.compute_mac(!self.is_inviter, serial, addresses))
            .then(|| (serial, decode_addresses(addresses)))
    }

    fn compute_mac(&self, is_from_inviter: bool, serial: u64, addresses: &[u8]) -> [u8; MAC_LEN] {
        let key = self.secret.derive_key("vesna 1 beacon mac", is_from_inviter, serial);
        compute_mac(&key, addresses)
    }

    fn apply_keystream(&self, is_from_inviter: bool, serial: u64, body: &mut [u8]) {
        let key: [u8; 32] = self.secret.derive_key("vesna 2 beacon key", is_from_inviter, serial);
        apply_keystream("vesna 2 beacon keystream", &key, body);
    }
}

/// Seals as many of `addresses` as fit to an invite's `public_key`. Also returns the pairing
/// secret.
pub(crate) fn seal_pairing_beacon(
    public_key: &InviteKey,
    addresses: &[SocketAddr],
    rng: &mut impl Rng,
) -> (Beacon, Secret) {
    let private_key = InviteKey::generate(rng);
    let sender_key = private_key.compute_public_key();
    let secret =
        derive_pairing_secret(&private_key.derive_shared_key(public_key), public_key, &sender_key);
    let mut body = encode_addresses(addresses, PAIRING_ADDRESSES_LEN);
    body.extend(compute_pairing_mac(&secret, &body));
    apply_pairing_keystream(&secret, &mut body);
    (join_parts(&sender_key.0, &body), secret)
}

/// Returns the pairing secret and the addresses, if `beacon` was sealed to `public_key`.
pub(crate) fn open_pairing_beacon(
    private_key: &InviteKey,
    public_key: &InviteKey,
    beacon: &Beacon,
) -> Option<(Secret, Vec<SocketAddr>)> {
    let (&sender_key, body) = beacon.split_first_chunk()?;
    let sender_key = InviteKey(sender_key);
    let secret =
        derive_pairing_secret(&private_key.derive_shared_key(&sender_key), public_key, &sender_key);
    let mut body = body.to_vec();
    apply_pairing_keystream(&secret, &mut body);
    let (addresses, mac) = body.split_last_chunk()?;
    (*mac == compute_pairing_mac(&secret, addresses)).then(|| (secret, decode_addresses(addresses)))
}

/// `public_key` is known only to holders of the code, so nobody else can derive the result.
fn derive_pairing_secret(
    shared_key: &InviteKey,
    public_key: &InviteKey,
    sender_key: &InviteKey,
) -> Secret {
    let material = zeroize::Zeroizing::new([shared_key.0, public_key.0, sender_key.0]);
    Secret(derive_bytes("vesna 2 pairing secret", material.as_flattened()))
}

fn compute_pairing_mac(secret: &Secret, addresses: &[u8]) -> [u8; PAIRING_MAC_LEN] {
    compute_mac(&derive_bytes("vesna 2 pairing mac", &secret.0), addresses)
}

fn apply_pairing_keystream(secret: &Secret, body: &mut [u8]) {
    apply_keystream("vesna 2 pairing keystream", &secret.0, body);
}

fn compute_mac<const N: usize>(key: &[u8; 32], addresses: &[u8]) -> [u8; N] {
    let hash = blake3::keyed_hash(key, addresses);
    std::array::from_fn(|index| hash.as_bytes()[index])
}

/// Returns `len` bytes: the addresses that fit, and zeros.
fn encode_addresses(addresses: &[SocketAddr], len: usize) -> Vec<u8> {
    let mut output = Vec::new();
    for &address in addresses {
        let start = output.len();
        write_socket_address(&mut output, address);
        if output.len() > len {
            output.truncate(start);
        }
    }
    output.resize(len, 0);
    output
}

fn decode_addresses(bytes: &[u8]) -> Vec<SocketAddr> {
    let mut reader = Reader::new(bytes);
    std::iter::from_fn(|| read_socket_address(&mut reader).ok()).collect()
}

fn join_parts(head: &[u8], body: &[u8]) -> Beacon {
    [head, body].concat().try_into().expect("both kinds of beacon have BEACON_LEN bytes")
}
