//! Which copies make room.
//!
//! A copy is leased from when it is made, and again each time that it has served its own size. So
//! keeping junk alive costs its owner as much traffic as placing it did.

use std::cmp::Reverse;
use std::time::Duration;

use super::placement::{COPY_TARGET, Need};
use super::{CopyCounts, StoredCopy, compute_footprint};

const DAY: Duration = Duration::from_secs(24 * 60 * 60);

/// The lease of a copy without which its file still has enough.
pub(super) const SURPLUS_LEASE: Duration = DAY.saturating_mul(7);

/// The lease of any other copy. Only a file in urgent need displaces it afterwards.
pub(super) const FULL_LEASE: Duration = DAY.saturating_mul(180);

/// Returns whether the lease of `copy` lets a file with `need` displace it.
pub(super) fn is_displaceable(copy: &StoredCopy, counts: &CopyCounts, need: Need) -> bool {
    let is_surplus =
        counts.get(copy.position).is_some_and(|count| usize::from(count) > COPY_TARGET);
    (need.is_deficit() && is_surplus && copy.idle_time >= SURPLUS_LEASE)
        || (need == Need::Urgent && copy.idle_time >= FULL_LEASE)
}

/// Returns those of `copies` that free `required_bytes`, or `None` if all of them do not.
///
/// The best replicated go first, and the last copy of a file goes last.
pub(super) fn select_victims(
    mut copies: Vec<StoredCopy>,
    counts: &CopyCounts,
    required_bytes: u64,
) -> Option<Vec<StoredCopy>> {
    copies.sort_by_cached_key(|copy| {
        Reverse((counts.get(copy.position).map_or(COPY_TARGET, usize::from), copy.idle_time))
    });
    let mut freed_bytes = 0;
    let last_index = copies.iter().position(|copy| {
        freed_bytes += compute_footprint(copy.size);
        freed_bytes >= required_bytes
    })?;
    copies.truncate(last_index + 1);
    Some(copies)
}
