//! Beacons, which carry a node's addresses through the mesh to one friend.
//!
//! | Bytes | Contents |
//! | --- | --- |
//! | 0..16 | AES of a serial number and eight zero bytes, so one decryption recognizes it |
//! | 16..55 | Under a keystream: 30 bytes of addresses, one unused byte at 31, an 8-byte MAC |
//!
//! The MAC keeps a relay from inserting its own address, which would reveal who dials it.

use std::net::SocketAddr;

use aes::cipher::{BlockCipherDecrypt, BlockCipherEncrypt, KeyInit};
use aes::{Aes128Dec, Aes128Enc};
use vesna_proto::{BEACON_LEN, Beacon};

use super::identity::Secret;
use crate::codec::{Reader, write_socket_address};
use crate::transport::quic::mask::derive_key;

const TOKEN_LEN: usize = 16;
const ADDRESSES_LEN: usize = 30;
const BODY_LEN: usize = BEACON_LEN - TOKEN_LEN;

/// The byte of the body that the flood may alter.
const UNUSED_INDEX: usize = 31 - TOKEN_LEN;

const TOKEN_CONTEXT: &str = "vesna 1 beacon token";

pub(crate) struct BeaconKeys {
    secret: Secret,
    is_inviter: bool,
    receive: Aes128Dec,
}

impl BeaconKeys {
    pub(crate) fn new(secret: Secret, is_inviter: bool) -> Self {
        let key: [u8; 16] = derive_key(TOKEN_CONTEXT, secret, !is_inviter, 0);
        Self { secret, is_inviter, receive: Aes128Dec::new(&key.into()) }
    }

    /// Seals as many of `addresses` as fit. `serial` must never repeat.
    pub(crate) fn seal(&self, serial: u64, addresses: &[SocketAddr]) -> Beacon {
        let mut body = Vec::new();
        for &address in addresses {
            let len = body.len();
            write_socket_address(&mut body, address);
            if body.len() > ADDRESSES_LEN {
                body.truncate(len);
            }
        }
        body.resize(ADDRESSES_LEN, 0);
        body.extend(self.compute_mac(self.is_inviter, serial, &body).to_le_bytes());
        body.insert(UNUSED_INDEX, 0);
        self.apply_keystream(self.is_inviter, serial, &mut body);

        let key: [u8; 16] = derive_key(TOKEN_CONTEXT, self.secret, self.is_inviter, 0);
        let mut token = u128::from(serial).to_le_bytes();
        Aes128Enc::new(&key.into()).encrypt_block((&mut token).into());
        let mut beacon = [0; BEACON_LEN];
        beacon.copy_from_slice(&[&token, &body[..]].concat());
        beacon
    }

    /// Returns the serial number and the addresses, if the friend sealed `beacon`.
    pub(crate) fn open(&self, beacon: &Beacon) -> Option<(u64, Vec<SocketAddr>)> {
        let (&(mut token), body) = beacon.split_first_chunk::<TOKEN_LEN>()?;
        self.receive.decrypt_block((&mut token).into());
        let serial = u64::try_from(u128::from_le_bytes(token)).ok()?;
        let mut body = body.to_vec();
        self.apply_keystream(!self.is_inviter, serial, &mut body);
        body.remove(UNUSED_INDEX);
        let (addresses, mac) = body.split_last_chunk()?;
        if u64::from_le_bytes(*mac) != self.compute_mac(!self.is_inviter, serial, addresses) {
            return None;
        }
        let mut reader = Reader(addresses);
        Some((serial, std::iter::from_fn(|| reader.read_socket_address()).collect()))
    }

    fn compute_mac(&self, is_from_inviter: bool, serial: u64, addresses: &[u8]) -> u64 {
        let key = derive_key("vesna 1 beacon mac", self.secret, is_from_inviter, serial);
        let hash = blake3::keyed_hash(&key, addresses);
        u64::from_le_bytes(std::array::from_fn(|index| hash.as_bytes()[index]))
    }

    fn apply_keystream(&self, is_from_inviter: bool, serial: u64, body: &mut [u8]) {
        let keystream: [u8; BODY_LEN] =
            derive_key("vesna 1 beacon keystream", self.secret, is_from_inviter, serial);
        body.iter_mut().zip(keystream).for_each(|(byte, key)| *byte ^= key);
    }
}
