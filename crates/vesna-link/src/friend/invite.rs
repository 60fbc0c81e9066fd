//! Invite codes.
//!
//! A code is `vesna-` and the Crockford base 32 form of: version (1 byte), secret (16),
//! the inviter's fingerprint (16), expiry in Unix minutes (4), addresses, checksum (4).

use std::fmt;
use std::str::FromStr;
use std::sync::LazyLock;

use data_encoding::{Encoding, Specification};

use super::address::Address;
use super::identity::{Fingerprint, Secret, derive_bytes};
use crate::codec::{Reader, write_address};

const PREFIX: &str = "vesna";
const VERSION: u8 = 1;
const CHECKSUM_LEN: usize = 4;

/// Keeps a code short enough for a QR code that a phone can read.
const MAX_ADDRESS_COUNT: usize = 6;

static BASE32: LazyLock<Encoding> = LazyLock::new(|| {
    let mut specification = Specification::new();
    specification.symbols.push_str("0123456789abcdefghjkmnpqrstvwxyz");
    specification.translate.from.push_str("ilo");
    specification.translate.to.push_str("110");
    specification.encoding().expect("the alphabet has 32 distinct symbols")
});

/// A single-use invitation. `Display` gives the code and `FromStr` reads it.
///
/// Parsing ignores letter case, white space, punctuation and invisible characters.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Invite {
    pub(crate) fingerprint: Fingerprint,
    pub(crate) secret: Secret,
    pub(crate) expiry_time: u64,
    pub(crate) addresses: Vec<Address>,
}

/// Why an invite cannot be accepted.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum InviteError {
    /// The text lacks the prefix.
    #[error("this is not an invite code: a code starts with \"{PREFIX}-\"")]
    NotACode,
    /// The checksum does not match.
    #[error("the invite code is incomplete or mistyped; copy all of it again")]
    Corrupt,
    /// The code is intact, but has another format version.
    #[error("the invite code has format version {0}; this program reads version {VERSION}")]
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
        secret: Secret,
        expiry_time: u64,
        mut addresses: Vec<Address>,
    ) -> Self {
        addresses.truncate(MAX_ADDRESS_COUNT);
        let expiry_time = expiry_time.div_ceil(60).min(u32::MAX.into()) * 60;
        Self { fingerprint, secret, expiry_time, addresses }
    }

    /// Returns the inviter's fingerprint.
    pub fn get_fingerprint(&self) -> Fingerprint {
        self.fingerprint
    }

    pub(crate) fn decode(mut reader: Reader<'_>) -> Option<Self> {
        let secret = Secret(reader.read_array()?);
        let fingerprint = Fingerprint(reader.read_array()?);
        let expiry_time = u64::from(reader.read_u32()?) * 60;
        let mut addresses = Vec::new();
        while !reader.0.is_empty() {
            addresses.push(reader.read_address()?);
        }
        Some(Self::new(fingerprint, secret, expiry_time, addresses))
    }
}

impl fmt::Display for Invite {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let mut bytes = [&[VERSION][..], &self.secret.0, &self.fingerprint.0].concat();
        bytes.extend(((self.expiry_time / 60) as u32).to_le_bytes());
        self.addresses.iter().for_each(|address| write_address(&mut bytes, address));
        bytes.extend(compute_checksum(&bytes));
        write!(formatter, "{PREFIX}-{}", BASE32.encode(&bytes))
    }
}

impl FromStr for Invite {
    type Err = InviteError;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let symbols = text.chars().filter(|symbol| symbol.is_alphanumeric());
        let text = symbols.collect::<String>().to_ascii_lowercase();
        let text = text.strip_prefix(PREFIX).ok_or(InviteError::NotACode)?;
        let bytes = BASE32.decode(text.as_bytes()).map_err(|_| InviteError::Corrupt)?;
        let (bytes, checksum) = bytes.split_last_chunk().ok_or(InviteError::Corrupt)?;
        match bytes {
            _ if *checksum != compute_checksum(bytes) => Err(InviteError::Corrupt),
            [VERSION, body @ ..] => Self::decode(Reader(body)).ok_or(InviteError::Corrupt),
            [version, ..] => Err(InviteError::Version(*version)),
            [] => Err(InviteError::Corrupt),
        }
    }
}

fn compute_checksum(bytes: &[u8]) -> [u8; CHECKSUM_LEN] {
    derive_bytes("vesna 1 invite checksum", bytes)
}
