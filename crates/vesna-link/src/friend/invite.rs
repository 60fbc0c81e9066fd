//! Invite codes.
//!
//! A code is the Crockford base 32 form of a 4-byte checksum and, under a keystream that is derived
//! from the checksum: the body's length (2 bytes) and the body. The body is the version (1), the
//! invite's public key (32), the inviter's fingerprint (16), the expiry in Unix minutes (4), a list
//! of addresses, a suggestion after its length (1), and padding of zeros, in which an empty suggestion
//! may end. So no symbol of a code is fixed, and its length varies.

use std::fmt;
use std::str::FromStr;
use std::sync::LazyLock;

use data_encoding::{Encoding, Specification};
use vesna_proto::wire::{DecodeError, Reader};

use super::address::Address;
use super::identity::{Fingerprint, InviteKey, Secret, apply_keystream, derive_bytes};

const VERSION: u8 = 2;
const CHECKSUM_LEN: usize = 4;
const HEADER_LEN: usize = CHECKSUM_LEN + 2;

/// Base 32 encodes this many bytes as this many symbols. A code is a whole number of such groups.
const GROUP_LEN: usize = 5;
const GROUP_SYMBOL_COUNT: usize = 8;

/// The most groups that are added to vary a code's length.
const MAX_PADDING_GROUP_COUNT: u8 = 3;

/// Keeps a code short enough for a QR code that a phone can read.
const MAX_ADDRESS_COUNT: usize = 6;

/// Above the longest body, which has six host names and a suggestion.
const MAX_BODY_LEN: usize = 2048;

/// A word with this many symbols, digits among them, is taken for a part of a code.
const MIN_FRAGMENT_LEN: usize = 20;

static BASE32: LazyLock<Encoding> = LazyLock::new(|| {
    let mut specification = Specification::new();
    specification.symbols.push_str("0123456789abcdefghjkmnpqrstvwxyz");
    specification.translate.from.push_str("ilo");
    specification.translate.to.push_str("110");
    specification.encoding().expect("the alphabet has 32 distinct symbols")
});

/// A single-use invitation. `Display` gives the code, and `FromStr` finds it in a text.
///
/// Parsing ignores the text around the code. Inside the code, it ignores letter case and everything
/// but ASCII letters and digits.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Invite {
    pub(crate) fingerprint: Fingerprint,
    pub(crate) public_key: InviteKey,
    pub(crate) expiry_time: u64,
    pub(crate) addresses: Vec<Address>,
    /// What the inviter suggests, which the link layer does not interpret. Only 255 bytes are encoded.
    pub suggestion: Vec<u8>,
}

/// Why an invite cannot be accepted.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum InviteError {
    /// No part of the text resembles a code.
    #[error("the text has no invite code; a code is more than 100 Latin letters and digits")]
    NotACode,
    /// The checksum does not match.
    #[error("the invite code is incomplete or mistyped; copy all of it again")]
    Corrupt,
    /// The text has two different codes.
    #[error("the text has more than one invite code; copy only the newest one from this friend")]
    SeveralCodes,
    /// The code has another format version.
    #[error(
        "the invite code has format version {0}, and this program reads version {VERSION}; the \
         older program must be upgraded"
    )]
    Version(u8),
    /// The expiry time has passed.
    #[error("the invite has expired; ask for a new one, or check this computer's clock")]
    Expired,
    /// This node made the invite.
    #[error("this invite was made by this node; give it to a friend instead")]
    OwnInvite,
}

impl Invite {
    pub(crate) fn new(
        fingerprint: Fingerprint,
        public_key: InviteKey,
        expiry_time: u64,
        mut addresses: Vec<Address>,
    ) -> Self {
        addresses.truncate(MAX_ADDRESS_COUNT);
        let expiry_time = expiry_time.div_ceil(60).min(u32::MAX.into()) * 60;
        Self { fingerprint, public_key, expiry_time, addresses, suggestion: Vec::new() }
    }

    /// Returns the inviter's fingerprint.
    pub fn get_fingerprint(&self) -> Fingerprint {
        self.fingerprint
    }

    /// Returns the secret that opens the first connection. Every holder of the code knows it.
    pub(crate) fn derive_secret(&self) -> Secret {
        Secret(derive_bytes("vesna 2 invite secret", &self.public_key.0))
    }

    pub(crate) fn decode(body: &[u8]) -> Result<Self, DecodeError> {
        let mut reader = Reader::new(body);
        match reader.read_u8()? {
            VERSION => {}
            version => return Err(DecodeError::UnsupportedVersion(version)),
        }
        let public_key = InviteKey(reader.read_array()?);
        let fingerprint = Fingerprint(reader.read_array()?);
        let expiry_time = u64::from(reader.read_u32()?) * 60;
        let addresses = reader.read_list(Address::read)?;
        let suggestion = reader.read_list(Reader::read_u8).unwrap_or_default();
        Ok(Self { suggestion, ..Self::new(fingerprint, public_key, expiry_time, addresses) })
    }
}

impl fmt::Display for Invite {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let mut body = [&[VERSION][..], &self.public_key.0, &self.fingerprint.0].concat();
        body.extend(((self.expiry_time / 60) as u32).to_be_bytes());
        body.push(self.addresses.len() as u8);
        self.addresses.iter().for_each(|address| address.write(&mut body));
        if let len @ 1.. = self.suggestion.len().min(u8::MAX.into()) {
            body.push(len as u8);
            body.extend(&self.suggestion[..len]);
        }
        let padding_count = usize::from(self.public_key.0[0] % (MAX_PADDING_GROUP_COUNT + 1));
        let group_count = (HEADER_LEN + body.len()).div_ceil(GROUP_LEN) + padding_count;
        body.resize(group_count * GROUP_LEN - HEADER_LEN, 0);
        let mut bytes =
            [&compute_checksum(&body)[..], &(body.len() as u16).to_be_bytes(), &body].concat();
        scramble_code(&mut bytes);
        formatter.write_str(&BASE32.encode(&bytes))
    }
}

impl FromStr for Invite {
    type Err = InviteError;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let text = text.to_ascii_lowercase();
        let words = text.split(|symbol: char| !symbol.is_ascii_alphanumeric());
        let symbols = words.clone().collect::<String>().into_bytes();
        let (mut start, mut first_body) = (0, None);
        for word in words.clone().filter(|word| !word.is_empty()) {
            if let Some(body) = read_body(&symbols[start..])
                && *first_body.get_or_insert_with(|| body.clone()) != body
            {
                return Err(InviteError::SeveralCodes);
            }
            start += word.len();
        }
        if let Some(body) = first_body {
            return Self::decode(&body).map_err(|error| match error {
                DecodeError::UnsupportedVersion(version) => InviteError::Version(version),
                _ => InviteError::Corrupt,
            });
        }
        let is_fragment = |word: &str| {
            word.len() >= MIN_FRAGMENT_LEN && word.contains(|symbol: char| symbol.is_ascii_digit())
        };
        Err(if words.into_iter().any(is_fragment) {
            InviteError::Corrupt
        } else {
            InviteError::NotACode
        })
    }
}

/// Returns the body of the code that `symbols` starts with, if its checksum matches.
fn read_body(symbols: &[u8]) -> Option<Vec<u8>> {
    let read_bytes = |len: usize| {
        let symbol_count = len.div_ceil(GROUP_LEN) * GROUP_SYMBOL_COUNT;
        let mut bytes = BASE32.decode(symbols.get(..symbol_count)?).ok()?;
        scramble_code(&mut bytes);
        Some(bytes)
    };
    let header = read_bytes(HEADER_LEN)?;
    let len = usize::from(u16::from_be_bytes([header[CHECKSUM_LEN], header[CHECKSUM_LEN + 1]]));
    let body = (len <= MAX_BODY_LEN).then(|| read_bytes(HEADER_LEN + len))??.split_off(HEADER_LEN);
    (body.len() == len && header[..CHECKSUM_LEN] == compute_checksum(&body)).then_some(body)
}

/// Applies the keystream to what follows the checksum. This hides patterns, and keeps no secret.
fn scramble_code(bytes: &mut [u8]) {
    let (checksum, rest) = bytes.split_at_mut(CHECKSUM_LEN);
    apply_keystream("vesna 2 invite keystream", checksum, rest);
}

fn compute_checksum(body: &[u8]) -> [u8; CHECKSUM_LEN] {
    derive_bytes("vesna 2 invite checksum", body)
}
