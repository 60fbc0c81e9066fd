//! A node's long-term key and the values derived from it.

use std::fmt;

use rand::Rng;
use ring::signature::{Ed25519KeyPair, KeyPair};
use serde::{Deserialize, Serialize};

/// The DER prefix of an Ed25519 `SubjectPublicKeyInfo` (RFC 8410).
const SPKI_PREFIX: [u8; 12] = *b"\x30\x2a\x30\x05\x06\x03\x2b\x65\x70\x03\x21\x00";

/// The DER prefix of an Ed25519 private key in PKCS #8 (RFC 8410).
const PKCS8_PREFIX: [u8; 16] = *b"\x30\x2e\x02\x01\x00\x30\x05\x06\x03\x2b\x65\x70\x04\x22\x04\x20";

/// A node's Ed25519 private key. Only friends ever see the public half.
#[derive(Clone, Serialize, Deserialize)]
pub struct Identity(#[serde(with = "hex")] [u8; 32]);

impl Identity {
    /// Draws a new identity.
    pub fn generate(rng: &mut impl Rng) -> Self {
        Self(draw_bytes(rng))
    }

    /// Returns the hash by which friends recognize this identity.
    pub fn get_fingerprint(&self) -> Fingerprint {
        Fingerprint::from_spki(&self.encode_spki())
    }

    pub(crate) fn encode_spki(&self) -> Vec<u8> {
        let pair = Ed25519KeyPair::from_seed_unchecked(&self.0).expect("any 32 bytes are a seed");
        [&SPKI_PREFIX, pair.public_key().as_ref()].concat()
    }

    pub(crate) fn encode_pkcs8(&self) -> Vec<u8> {
        [&PKCS8_PREFIX[..], &self.0].concat()
    }
}

impl fmt::Debug for Identity {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("Identity(..)")
    }
}

/// A 128-bit hash of a public key. Impersonation needs a second preimage, not a collision.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Fingerprint(#[serde(with = "hex")] pub(crate) [u8; 16]);

impl Fingerprint {
    pub(crate) fn from_spki(spki: &[u8]) -> Self {
        Self(derive_bytes("vesna 1 link fingerprint", spki))
    }

    /// Returns eight groups of five digits that are equal at both ends of a friendship, unless
    /// somebody replaced or took the invite.
    ///
    /// Each half depends on one key alone, so a birthday attack gains nothing.
    pub fn format_safety_number(self, other: Self) -> String {
        let halves = [self.min(other).0, self.max(other).0];
        let (words, _) = halves.as_flattened().as_chunks();
        let groups = words.iter().map(|&word| format!("{:05}", u32::from_le_bytes(word) % 100_000));
        groups.collect::<Vec<_>>().join(" ")
    }
}

impl fmt::Debug for Fingerprint {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("Fingerprint(..)")
    }
}

/// 128 random bits that two friends share. They key the packet mask and the beacons.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Secret(#[serde(with = "hex")] pub(crate) [u8; 16]);

impl fmt::Debug for Secret {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("Secret(..)")
    }
}

pub(crate) fn draw_bytes<const N: usize>(rng: &mut impl Rng) -> [u8; N] {
    let mut bytes = [0; N];
    rng.fill_bytes(&mut bytes);
    bytes
}

pub(crate) fn derive_bytes<const N: usize>(context: &str, material: &[u8]) -> [u8; N] {
    let mut bytes = [0; N];
    blake3::Hasher::new_derive_key(context).update(material).finalize_xof().fill(&mut bytes);
    bytes
}
