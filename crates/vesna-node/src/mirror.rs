//! The mirror's quota and status. The protocol runs the mirror, and the store holds its copies.

use serde::{Deserialize, Serialize};

use crate::context::Context;

/// The state of a node's mirror. It names no file.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct MirrorStatus {
    /// The space that the user has agreed to, in bytes. Zero if the mirror is off.
    pub quota_bytes: u64,
    /// The part of the quota that the disk can spare, in bytes.
    pub capacity_bytes: u64,
    /// The space that the copies take, in bytes.
    pub used_bytes: u64,
    /// The number of complete copies.
    pub copy_count: u64,
    /// The number of copies that are being downloaded.
    pub running_count: usize,
    /// Whether nothing is being copied, and the mirror's recent surveys found nothing to copy.
    pub is_idle: bool,
    /// Whether the stored copies are still being loaded. The space and the counts are then zero.
    pub is_loading: bool,
}

impl MirrorStatus {
    pub(crate) fn read(context: &Context) -> Self {
        let store = context.protocol.storage();
        let (quota_bytes, loaded_space) = (store.mirror_quota(), store.get_mirror_space());
        let space = loaded_space.unwrap_or_default();
        let stats = context.protocol.get_stats();
        Self {
            quota_bytes,
            capacity_bytes: space.capacity_bytes,
            used_bytes: space.used_bytes,
            copy_count: space.copy_count,
            running_count: stats.mirror_running_count,
            is_idle: stats.mirror_is_idle == 1,
            is_loading: quota_bytes > 0 && loaded_space.is_none(),
        }
    }
}

/// Serializes a number of bytes as gigabytes, for `#[serde(with)]`.
pub mod gigabytes {
    use serde::{Deserialize, Deserializer, Serializer};

    const GIGABYTE: u64 = 1_000_000_000;

    /// The largest value, in gigabytes. Up to it, an `f64` holds every number of bytes exactly.
    const MAX_GIGABYTES: f64 = 1e6;

    /// The number is negative, too large or not finite.
    #[derive(Clone, Copy, Debug, thiserror::Error)]
    #[error("expected a number of gigabytes from 0 to {MAX_GIGABYTES}, such as 50 or 0.5")]
    pub struct RangeError;

    /// Converts `gigabytes` to bytes.
    pub fn to_bytes(gigabytes: f64) -> Result<u64, RangeError> {
        let is_in_range = (0.0..=MAX_GIGABYTES).contains(&gigabytes);
        is_in_range.then(|| (gigabytes * GIGABYTE as f64).round() as u64).ok_or(RangeError)
    }

    /// Writes a whole number of gigabytes as an integer.
    pub fn serialize<S: Serializer>(&bytes: &u64, serializer: S) -> Result<S::Ok, S::Error> {
        match bytes % GIGABYTE {
            0 => serializer.serialize_u64(bytes / GIGABYTE),
            _ => serializer.serialize_f64(bytes as f64 / GIGABYTE as f64),
        }
    }

    /// Reads an integer or a fraction.
    pub fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<u64, D::Error> {
        to_bytes(f64::deserialize(deserializer)?).map_err(serde::de::Error::custom)
    }
}
