//! The Ed25519 keys with which collections are signed. They are unrelated to a node's identity.

use std::fmt;
use std::str::FromStr;

use ring::signature::{ED25519, Ed25519KeyPair, KeyPair, UnparsedPublicKey};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::Error;

pub(super) const SIGNATURE_LEN: usize = 64;

/// Tells a key from a content hash, which has the same number of digits.
const KEY_PREFIX: &str = "vesna-key-";

/// The public key of a publisher. Displayed and serialized as `vesna-key-` and 64 hexadecimal digits.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub struct PublisherKey(pub(super) [u8; 32]);

impl PublisherKey {
    pub(super) fn verify(&self, message: &[u8], signature: &[u8; SIGNATURE_LEN]) -> bool {
        UnparsedPublicKey::new(&ED25519, self.0).verify(message, signature).is_ok()
    }
}

impl fmt::Display for PublisherKey {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{KEY_PREFIX}{}", hex::encode(self.0))
    }
}

impl fmt::Debug for PublisherKey {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(self, formatter)
    }
}

impl FromStr for PublisherKey {
    type Err = Error;

    /// Finds the one key in `text`, which may be a whole message.
    fn from_str(text: &str) -> Result<Self, Error> {
        let text = text.to_ascii_lowercase();
        let mut keys = text.split(KEY_PREFIX).skip(1).map(|rest| {
            let digits = rest.split(|character: char| !character.is_ascii_hexdigit()).next()?;
            hex::FromHex::from_hex(digits).ok().map(Self)
        });
        let key = keys.next().flatten();
        key.filter(|_| keys.all(|other| other == key)).ok_or(Error::InvalidPublisherKey)
    }
}

impl Serialize for PublisherKey {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_str(self)
    }
}

impl<'de> Deserialize<'de> for PublisherKey {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        String::deserialize(deserializer)?.parse().map_err(serde::de::Error::custom)
    }
}

/// The secret key of a publisher.
pub struct SigningKey(Ed25519KeyPair);

impl SigningKey {
    /// Derives the key from a secret random `seed`.
    pub fn from_seed(seed: &[u8; 32]) -> Self {
        Self(Ed25519KeyPair::from_seed_unchecked(seed).expect("the seed has 32 bytes"))
    }

    /// Returns the key that verifies this one's signatures.
    pub fn public_key(&self) -> PublisherKey {
        let bytes = self.0.public_key().as_ref();
        PublisherKey(std::array::from_fn(|index| bytes[index]))
    }

    pub(super) fn sign(&self, message: &[u8]) -> [u8; SIGNATURE_LEN] {
        let signature = self.0.sign(message);
        std::array::from_fn(|index| signature.as_ref()[index])
    }
}
