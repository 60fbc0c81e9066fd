//! A node's rotating keys and their stored format.
//!
//! The newest key seals routes and tickets for up to [`ROTATION_INTERVAL`]. It then opens them for
//! [`RETENTION`] and is erased. Ages are in uptime, so a restart or a clock step breaks no route.

use std::time::Duration;

use rand::{Rng, RngExt};
use zeroize::Zeroizing;

use crate::Time;
use crate::wire::{DecodeError, Reader};

const ROTATION_INTERVAL: Duration = Duration::from_secs(10 * 60);

/// The most by which a key shortens that, so that a node has no phase by which to recognize it.
const MAX_ROTATION_ADVANCE: Duration = Duration::from_secs(2 * 60);

/// Longer than the endpoints accept a route, so that nobody observes a relay's key expire.
pub(super) const RETENTION: Duration = Duration::from_secs(12 * 60);

/// Bounds the work and the false accepts of opening a layer, which tries every key.
pub(super) const MAX_KEY_COUNT: usize = 64;

const FORMAT_VERSION: u8 = 1;

/// The secrets that a node stores for the protocol.
#[derive(Clone)]
pub struct KeyRing {
    /// Keys the choice of virtual hops. Never rotates, so that repeats teach nothing.
    pub(super) node_secret: Zeroizing<[u8; 32]>,
    /// Newest first. Never empty.
    pub(super) keys: Vec<RouteKey>,
    pub(super) uptime: Time,
}

#[derive(Clone)]
pub(super) struct RouteKey {
    pub(super) secret: Zeroizing<[u8; 32]>,
    pub(super) created_at: Time,
}

impl KeyRing {
    /// Creates the keys of a new node.
    pub fn generate(rng: &mut impl Rng) -> Self {
        let node_secret = Zeroizing::new(rng.random());
        let mut ring = Self { node_secret, keys: Vec::new(), uptime: Time::ZERO };
        ring.add_key(rng);
        ring
    }

    /// Decodes what was passed to [`Storage::save_keys`](crate::Storage::save_keys).
    pub fn decode(bytes: &[u8]) -> Result<Self, DecodeError> {
        let mut reader = Reader::new(bytes);
        match reader.read_u8()? {
            FORMAT_VERSION => {}
            version => return Err(DecodeError::UnsupportedVersion(version)),
        }
        let read_time = |reader: &mut Reader<'_>| match reader.read_u64()? {
            micros if micros < 1 << 60 => Ok(Time::from_micros(micros)),
            _ => Err(DecodeError::InvalidField("uptime")),
        };
        let node_secret = Zeroizing::new(reader.read_array()?);
        let uptime = read_time(&mut reader)?;
        let keys = reader.read_list(|reader| {
            let secret = Zeroizing::new(reader.read_array()?);
            Ok(RouteKey { secret, created_at: read_time(reader)? })
        })?;
        reader.finish()?;
        if !(1..=MAX_KEY_COUNT).contains(&keys.len()) {
            return Err(DecodeError::InvalidField("key_count"));
        }
        Ok(Self { node_secret, keys, uptime })
    }

    /// Returns the node's uptime when these keys were stored. Its clock continues from there.
    pub fn uptime(&self) -> Time {
        self.uptime
    }

    pub(super) fn encode(&self) -> Zeroizing<Vec<u8>> {
        // Allocated once, because growing would leave copies of the secrets behind.
        let mut bytes = Zeroizing::new(Vec::with_capacity(42 + 40 * self.keys.len()));
        bytes.push(FORMAT_VERSION);
        bytes.extend(*self.node_secret);
        bytes.extend(self.uptime.as_micros().to_be_bytes());
        bytes.push(self.keys.len() as u8);
        for key in &self.keys {
            bytes.extend(*key.secret);
            bytes.extend(key.created_at.as_micros().to_be_bytes());
        }
        bytes
    }

    pub(super) fn add_key(&mut self, rng: &mut impl Rng) {
        let key = RouteKey { secret: Zeroizing::new(rng.random()), created_at: self.uptime };
        self.keys.insert(0, key);
    }

    /// Advances the uptime and erases the keys whose retention has ended.
    pub(super) fn advance(&mut self, now: Time) {
        self.uptime = now;
        while self.get_erase_time().is_some_and(|erase_at| erase_at <= now) {
            self.keys.pop();
        }
    }

    pub(super) fn get_rotation_time(&self) -> Time {
        let RouteKey { secret, created_at } = &self.keys[0];
        let digest = blake3::derive_key("vesna 2 rotation time", &**secret);
        *created_at + (ROTATION_INTERVAL - MAX_ROTATION_ADVANCE * u32::from(digest[0]) / 255)
    }

    /// Returns when the oldest key is erased. Its last use was the creation of its successor.
    pub(super) fn get_erase_time(&self) -> Option<Time> {
        self.keys.iter().nth_back(1).map(|successor| successor.created_at + RETENTION)
    }
}
