//! The Ed25519 keys with which collections are signed. They are unrelated to a node's identity.

mod error;

use std::fmt;
use std::str::FromStr;

use curve25519_dalek::edwards::CompressedEdwardsY;
use ring::signature::{ED25519, Ed25519KeyPair, KeyPair, UnparsedPublicKey};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

pub use self::error::PublisherError;

pub(crate) const SIGNATURE_LEN: usize = 64;

const KEY_DIGIT_COUNT: usize = 64;
const CHECKSUM_DIGIT_COUNT: usize = 8;

/// The zero bits in a key's digest that give its text a checksum. Finding such a key takes 0.1 s.
const MARKER_BIT_COUNT: u32 = 12;

/// The public key of a publisher.
///
/// Displayed and serialized as `vesna-key-` and 64 hexadecimal digits. A key from
/// [`SigningKey::derive_seed`] has 8 more for a checksum. An earlier one keeps the text that its
/// listeners know.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub struct PublisherKey(pub(crate) [u8; 32]);

impl PublisherKey {
    /// The start of every key's text, which tells it from a content hash.
    pub const PREFIX: &str = "vesna-key-";

    /// Reads the digits of a key, which may be broken into quoted lines, from the start of `text`.
    /// Returns the key and the text after it, or `None` if a digit is wrong or missing.
    ///
    /// A key without a checksum is accepted if it is a point of the curve's prime-order subgroup,
    /// which refuses 15 of 16 mistyped ones.
    pub fn read_digits(mut text: &str) -> Option<(Self, &str)> {
        let (mut digits, mut unchecked_rest) = (String::new(), None);
        while digits.len() < KEY_DIGIT_COUNT + CHECKSUM_DIGIT_COUNT {
            let line = text.trim_start_matches(|mark: char| mark.is_whitespace() || mark == '>');
            let (piece, rest) =
                line.split_at(line.bytes().take_while(u8::is_ascii_alphanumeric).count());
            if piece.is_empty() || !piece.bytes().all(|byte| byte.is_ascii_hexdigit()) {
                break;
            }
            digits += piece;
            text = rest;
            unchecked_rest = unchecked_rest.or((digits.len() == KEY_DIGIT_COUNT).then_some(rest));
        }
        let (key_digits, checksum) = digits.split_at_checked(KEY_DIGIT_COUNT)?;
        let key = Self(hex::FromHex::from_hex(key_digits).ok()?);
        if checksum.len() == CHECKSUM_DIGIT_COUNT {
            return (u32::from_str_radix(checksum, 16).ok()? == key.compute_checksum()?)
                .then_some((key, text));
        }
        let point = CompressedEdwardsY(key.0).decompress()?;
        point.is_torsion_free().then_some((key, unchecked_rest?))
    }

    /// Reads a key that this program has stored, without the checks for typed text. A document may
    /// have a mistyped key from before those.
    pub fn from_stored(text: &str) -> Option<Self> {
        let digits = text.strip_prefix(Self::PREFIX)?.get(..KEY_DIGIT_COUNT)?;
        hex::FromHex::from_hex(digits).ok().map(Self)
    }

    /// Returns the checksum, if this key's text has one.
    fn compute_checksum(&self) -> Option<u32> {
        let digest = blake3::derive_key("vesna 2 publisher key checksum", &self.0);
        let [marker, checksum] =
            [0, 1].map(|index| u32::from_be_bytes(digest.as_chunks().0[index]));
        (marker.leading_zeros() >= MARKER_BIT_COUNT).then_some(checksum)
    }

    pub(crate) fn verify(&self, message: &[u8], signature: &[u8; SIGNATURE_LEN]) -> bool {
        UnparsedPublicKey::new(&ED25519, self.0).verify(message, signature).is_ok()
    }
}

impl fmt::Display for PublisherKey {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}{}", Self::PREFIX, hex::encode(self.0))?;
        self.compute_checksum().map_or(Ok(()), |checksum| write!(formatter, "{checksum:08x}"))
    }
}

impl fmt::Debug for PublisherKey {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(self, formatter)
    }
}

impl FromStr for PublisherKey {
    type Err = PublisherError;

    /// Finds the one key in `text`, which may be a whole message.
    fn from_str(text: &str) -> Result<Self, PublisherError> {
        // Messengers put soft hyphens and zero-width spaces into long words.
        let text = text.to_ascii_lowercase().replace(['\u{ad}', '\u{200b}'], "");
        let mut keys = text.split(Self::PREFIX).skip(1).map(|rest| {
            Self::read_digits(rest).map(|(key, _)| key).ok_or(PublisherError::MistypedPublisherKey)
        });
        let key = keys.next().ok_or(PublisherError::InvalidPublisherKey)??;
        keys.all(|other| other == Ok(key)).then_some(key).ok_or(PublisherError::InvalidPublisherKey)
    }
}

impl Serialize for PublisherKey {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_str(self)
    }
}

impl<'de> Deserialize<'de> for PublisherKey {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        Self::from_stored(&String::deserialize(deserializer)?)
            .ok_or_else(|| serde::de::Error::custom(PublisherError::InvalidPublisherKey))
    }
}

/// The secret key of a publisher.
pub struct SigningKey(Ed25519KeyPair);

impl SigningKey {
    /// Derives the key from a secret random `seed`.
    pub fn from_seed(seed: &[u8; 32]) -> Self {
        Self(Ed25519KeyPair::from_seed_unchecked(seed).expect("the seed has 32 bytes"))
    }

    /// Derives from a secret random `seed` that of a key whose text has a checksum.
    pub fn derive_seed(mut seed: [u8; 32]) -> [u8; 32] {
        while Self::from_seed(&seed).public_key().compute_checksum().is_none() {
            seed = blake3::derive_key("vesna 2 publisher key candidate", &seed);
        }
        seed
    }

    /// Returns the key that verifies this one's signatures.
    pub fn public_key(&self) -> PublisherKey {
        let bytes = self.0.public_key().as_ref();
        PublisherKey(std::array::from_fn(|index| bytes[index]))
    }

    pub(crate) fn sign(&self, message: &[u8]) -> [u8; SIGNATURE_LEN] {
        let signature = self.0.sign(message);
        std::array::from_fn(|index| signature.as_ref()[index])
    }
}
