//! Serializes a number of bytes as gigabytes, for `#[serde(with)]`.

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
