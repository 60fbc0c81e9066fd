//! Queries and their proof of work.
//!
//! ```text
//! scope (1) | epoch (2) | public key (32) | length (1) | target | nonce (4) | length (1-2) | extension | route (46)
//! ```
//!
//! The target lacks its trailing zeros. The extension's length has two bytes from 128 on, and
//! then its highest bit is set.
//!
//! A query has no hop limit and no lifetime. Either would let a friend send a copy that reaches
//! one entry's clients and nobody else.
//!
//! The extension of a sample or a locator is empty, or one byte with its retry count.

use std::num::NonZeroU32;

use super::route::QueryRoute;
use super::{DecodeError, Reader};
use crate::{Beacon, Locator, Term};

/// A hash of a [`QueryBody`]. The lower it is, the more work it proves.
pub type QueryId = u64;
const ID_BITS: u32 = 50;

/// The bytes of an ID in an offer. The 10 bits before them must be zero, which is the least work.
pub(crate) const OFFER_LEN: usize = 5;

/// The highest ID that an offer can carry.
pub const MAX_ID: QueryId = (1 << (8 * OFFER_LEN)) - 1;

/// The longest extension, in bytes.
pub(crate) const MAX_EXTENSION_LEN: usize = 4096;

/// Marks the first of two bytes of an extension's length.
const LONG_LEN_FLAG: u8 = 0x80;

/// The bytes of an extension that take as much work as a query without one.
const EXTENSION_WORK_LEN: usize = 128;

/// The highest retry count that a query states.
pub(crate) const MAX_RETRY_COUNT: u8 = 5;

/// The length of an epoch, in seconds.
pub const EPOCH_S: u64 = 1024;

/// What a query asks for. Relays flood every scope, so a later version can add some.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Scope(pub u8);

impl Scope {
    /// A few of each holder's files that have all the terms.
    pub const SAMPLE: Self = Self(0);
    /// More of them, without those that the searcher has. The extension is a page request.
    pub const PAGE: Self = Self(1);
    /// The file with a locator.
    pub const LOCATOR: Self = Self(2);
    /// Nothing: the key and the target carry a [`Beacon`].
    pub const BEACON: Self = Self(3);
}

/// The scopes whose queries a client subscribes to.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct ScopeSet(pub u32);

impl ScopeSet {
    pub(crate) fn contains(self, scope: Scope) -> bool {
        self.0 & to_bit(scope) != 0
    }
}

impl FromIterator<Scope> for ScopeSet {
    fn from_iter<I: IntoIterator<Item = Scope>>(scopes: I) -> Self {
        Self(scopes.into_iter().fold(0, |bits, scope| bits | to_bit(scope)))
    }
}

fn to_bit(scope: Scope) -> u32 {
    1u32.rotate_left(scope.0.into())
}

/// A locator, or up to six terms followed by zeros.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Target(pub [u8; Locator::LEN]);

impl Target {
    /// Encodes the first terms. The searcher checks the others against each hit.
    pub fn from_terms(terms: &[Term]) -> Self {
        let mut target = [0; Locator::LEN];
        for (slot, term) in target.as_chunks_mut().0.iter_mut().zip(terms) {
            *slot = term.0.get().to_be_bytes();
        }
        // The order of the words must not change the virtual hops that are derived from this.
        target.as_chunks_mut::<4>().0.sort_unstable_by(|a, b| b.cmp(a));
        Self(target)
    }

    /// Returns the same terms without repeats, in their usual order.
    pub(crate) fn normalize(self) -> Self {
        let mut terms = self.to_terms();
        terms.sort_unstable();
        terms.dedup();
        Self::from_terms(&terms)
    }

    /// Returns the bytes up to the trailing zeros.
    fn get_prefix(&self) -> &[u8] {
        &self.0[..self.0.iter().rposition(|&byte| byte != 0).map_or(0, |index| index + 1)]
    }

    pub(super) fn encode(&self, output: &mut Vec<u8>) {
        output.push(self.get_prefix().len() as u8);
        output.extend(self.get_prefix());
    }

    pub(super) fn decode(reader: &mut Reader<'_>) -> Result<Self, DecodeError> {
        let (len, mut target) = (usize::from(reader.read_u8()?), [0; Locator::LEN]);
        let prefix = target.get_mut(..len).ok_or(DecodeError::InvalidField("target"))?;
        prefix.copy_from_slice(reader.read_slice(len)?);
        Ok(Self(target))
    }

    pub(crate) fn to_terms(self) -> Vec<Term> {
        let slots = self.0.as_chunks().0.iter();
        slots.filter_map(|&slot| NonZeroU32::new(u32::from_be_bytes(slot)).map(Term)).collect()
    }
}

/// The part of a query that relays do not change.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct QueryBody {
    /// What is asked for.
    pub scope: Scope,
    /// The Unix time in units of [`EPOCH_S`], wrapping. It makes the proof of work expire.
    pub epoch: u16,
    /// The key to which hits are sealed. Used for one query.
    pub public_key: [u8; 32],
    /// What holders compare with their files.
    pub target: Target,
    /// Varied for the proof of work.
    pub nonce: u32,
    /// Defined by the scope.
    pub extension: Box<[u8]>,
}

impl QueryBody {
    /// The fields before the extension fit into one block of the hash.
    const FIXED_LEN: usize = 63;
    const NONCE_OFFSET: usize = Self::FIXED_LEN - size_of::<u32>();

    /// Creates a body that has no epoch and no proof of work yet.
    pub fn new(scope: Scope, public_key: [u8; 32], target: Target) -> Self {
        Self { scope, epoch: 0, public_key, target, nonce: 0, extension: Box::default() }
    }

    pub(crate) fn from_beacon(beacon: &Beacon) -> Self {
        let target = std::array::from_fn(|index| beacon.get(32 + index).copied().unwrap_or(0));
        Self::new(Scope::BEACON, std::array::from_fn(|index| beacon[index]), Target(target))
    }

    pub(crate) fn to_beacon(&self) -> Beacon {
        let bytes = [&self.public_key[..], &self.target.0].concat();
        std::array::from_fn(|index| bytes[index])
    }

    /// Returns how often the sender claims to have sent this sample or locator lately.
    pub fn get_retry_count(&self) -> u8 {
        match (self.scope, &*self.extension) {
            (Scope::SAMPLE | Scope::LOCATOR, &[count]) => count.min(MAX_RETRY_COUNT),
            _ => 0,
        }
    }

    /// Sets the retry count of a sample or a locator.
    pub fn set_retry_count(&mut self, count: u8) {
        self.extension = (count > 0).then_some(count).into_iter().collect();
    }

    /// Returns the ID. It grows with the extension, so that a longer query takes more work.
    pub fn compute_id(&self) -> QueryId {
        self.hash(&self.derive_id_key(), &self.encode_fixed())
    }

    /// Tries nonces from the current one until the ID is at most `max_id`, and keeps the best.
    ///
    /// Returns its ID and the number of attempts.
    pub fn add_work(&mut self, max_id: QueryId, max_attempt_count: u32) -> (QueryId, u32) {
        let (key, mut bytes) = (self.derive_id_key(), self.encode_fixed());
        let mut best = (self.hash(&key, &bytes), self.nonce);
        let mut attempt_count = 1;
        while best.0 > max_id && attempt_count < max_attempt_count {
            let nonce = self.nonce.wrapping_add(attempt_count);
            bytes[Self::NONCE_OFFSET..].copy_from_slice(&nonce.to_be_bytes());
            best = best.min((self.hash(&key, &bytes), nonce));
            attempt_count += 1;
        }
        self.nonce = best.1;
        (best.0, attempt_count)
    }

    fn derive_id_key(&self) -> [u8; 32] {
        const KEY: &[u8; 32] = b"vesna 2 query ID                ";
        if self.extension.is_empty() {
            *KEY
        } else {
            blake3::keyed_hash(KEY, &self.extension).into()
        }
    }

    fn hash(&self, key: &[u8; 32], fixed_bytes: &[u8; Self::FIXED_LEN]) -> QueryId {
        let digest = blake3::keyed_hash(key, fixed_bytes);
        let prefix = u64::from_be_bytes(std::array::from_fn(|index| digest.as_bytes()[index]));
        let cost = 1 + self.extension.len() / EXTENSION_WORK_LEN;
        // Multiplying before the shift keeps the low bits uniform.
        ((u128::from(prefix) * cost as u128) >> (u64::BITS - ID_BITS)) as QueryId
    }

    fn encode_fixed(&self) -> [u8; Self::FIXED_LEN] {
        let mut bytes = [self.scope.0; Self::FIXED_LEN];
        bytes[1..3].copy_from_slice(&self.epoch.to_be_bytes());
        bytes[3..35].copy_from_slice(&self.public_key);
        bytes[35..Self::NONCE_OFFSET].copy_from_slice(&self.target.0);
        bytes[Self::NONCE_OFFSET..].copy_from_slice(&self.nonce.to_be_bytes());
        bytes
    }
}

/// Returns the epoch of a time in seconds since 1970.
pub fn to_epoch(unix_s: u64) -> u16 {
    (unix_s / EPOCH_S) as u16
}

/// A query as one link carries it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Query {
    /// What is asked.
    pub body: QueryBody,
    /// The route back to the searcher.
    pub route: QueryRoute,
}

impl Query {
    /// The length with a full target and without an extension, in bytes. Each term less saves 4.
    pub const PLAIN_LEN: usize = QueryBody::FIXED_LEN + 2 + QueryRoute::LEN;

    /// Returns the bytes by which limits count this query. A short target counts as a full one.
    pub(crate) fn get_charged_len(&self) -> usize {
        Self::PLAIN_LEN + self.body.extension.len()
    }

    pub(super) fn encode(&self, output: &mut Vec<u8>) {
        let QueryBody { scope, epoch, public_key, target, nonce, extension } = &self.body;
        output.push(scope.0);
        output.extend(epoch.to_be_bytes());
        output.extend(public_key);
        target.encode(output);
        output.extend(nonce.to_be_bytes());
        match (extension.len() as u16).to_be_bytes() {
            [0, len @ ..LONG_LEN_FLAG] => output.push(len),
            [high, low] => output.extend([high | LONG_LEN_FLAG, low]),
        }
        output.extend(extension);
        output.extend(self.route.0);
    }

    pub(super) fn decode(reader: &mut Reader<'_>) -> Result<Self, DecodeError> {
        let body = QueryBody {
            scope: Scope(reader.read_u8()?),
            epoch: reader.read_u16()?,
            public_key: reader.read_array()?,
            target: Target::decode(reader)?,
            nonce: reader.read_u32()?,
            extension: read_extension(reader)?.into(),
        };
        Ok(Self { body, route: QueryRoute(reader.read_array()?) })
    }
}

fn read_extension<'a>(reader: &mut Reader<'a>) -> Result<&'a [u8], DecodeError> {
    let len = match reader.read_u8()? {
        len @ ..LONG_LEN_FLAG => len.into(),
        high => usize::from(u16::from_be_bytes([high & !LONG_LEN_FLAG, reader.read_u8()?])),
    };
    if len > MAX_EXTENSION_LEN {
        return Err(DecodeError::InvalidField("extension_length"));
    }
    reader.read_slice(len)
}
