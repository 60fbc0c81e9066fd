//! Tells a restored download from another file that has the same content.
//!
//! A copy of a download has the modification time of that download. Any other file may be the user's
//! original, since no metadata tells that from a copy that was made without its times.

use std::time::UNIX_EPOCH;

use serde::{Deserialize, Serialize};

use super::entry::Stamp;
use super::fingerprint::{Fingerprint, FingerprintKey, Subject};

const SECOND_NS: i64 = 1_000_000_000;

/// The rounding errors of a modification time: on FAT, and on exFAT or any finer file system.
const COARSE_TOLERANCE_NS: i64 = 2 * SECOND_NS;
const FINE_TOLERANCE_NS: i64 = SECOND_NS / 100;

/// 2027-01-01, before the first release.
const FIRST_RELEASE_UNIX_S: u64 = 1_798_761_600;

/// The modification time and the [`Subject::Identity`] with which a download was saved.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct SavedVersion {
    modified_ns: u64,
    identity: Fingerprint,
}

impl SavedVersion {
    pub(super) fn new(stamp: Stamp, key: FingerprintKey) -> Self {
        let identity = key.compute_fingerprint(Subject::Identity(stamp));
        Self { modified_ns: stamp.version().1, identity }
    }
}

/// Returns whether the file with `stamp` is neither a download with `version` nor a copy with its
/// modification time. A download without a `version` is from any earlier release.
pub(super) fn is_other_file(
    stamp: Stamp,
    version: Option<SavedVersion>,
    key: FingerprintKey,
) -> bool {
    let Some(version) = version else { return predates_first_release(stamp) };
    let (modified_ns, saved_ns) = (stamp.version().1 as i64, version.modified_ns as i64);
    // Another file can get an inexact ID, after a deletion or at the next mount.
    let is_same_file = stamp.file_id().is_some()
        && SavedVersion::new(stamp.with_modified_ns(version.modified_ns), key) == version;
    !is_same_file && (is_earlier(modified_ns, saved_ns) || is_later(modified_ns, saved_ns))
}

/// Returns the greatest rounding error that `time_ns` can have, in nanoseconds.
fn get_resolution(time_ns: i64) -> i64 {
    match (time_ns % SECOND_NS, time_ns % FINE_TOLERANCE_NS) {
        (0, _) => COARSE_TOLERANCE_NS,
        (_, 0) => FINE_TOLERANCE_NS,
        _ => 0,
    }
}

/// Returns whether `modified_ns` follows `saved_ns` by more than a copy with its times can.
fn is_later(modified_ns: i64, saved_ns: i64) -> bool {
    // Some programs pass a time as a floating-point number.
    modified_ns.saturating_sub(saved_ns) > get_resolution(modified_ns).max(1000)
}

/// A clock that is itself before the first release gives every download such a time. The file must
/// then be older than that clock by a year.
pub(super) fn predates_first_release(stamp: Stamp) -> bool {
    let limit_unix_s = match UNIX_EPOCH.elapsed().unwrap_or_default().as_secs() {
        FIRST_RELEASE_UNIX_S.. => FIRST_RELEASE_UNIX_S,
        now_unix_s => now_unix_s.saturating_sub(365 * 86_400),
    };
    (stamp.version().1 as i64) < limit_unix_s as i64 * SECOND_NS
}

/// Returns whether `modified_ns` precedes `saved_ns` by more than a copy can change it.
fn is_earlier(modified_ns: i64, saved_ns: i64) -> bool {
    let tolerance_ns =
        if modified_ns % SECOND_NS == 0 { COARSE_TOLERANCE_NS } else { FINE_TOLERANCE_NS };
    saved_ns.saturating_sub(modified_ns) > tolerance_ns
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_rounding_makes_no_copy_earlier() {
        let saved_ns = 1_800_000_001 * SECOND_NS + 123_456_789;
        for (age_ns, expected) in [
            (-60 * SECOND_NS, false),
            (0, false),
            (3_456_789, false),
            (SECOND_NS + 123_456_789, false),
            (3601 * SECOND_NS + 123_456_789, true),
            (3599 * SECOND_NS + 123_456_789, true),
            (SECOND_NS / 10, true),
            (60 * SECOND_NS + 123_456_789, true),
            (48 * 3600 * SECOND_NS, true),
        ] {
            assert_eq!(is_earlier(saved_ns - age_ns, saved_ns), expected, "{age_ns}");
        }
    }
}
