//! Which copies are deleted when the capacity falls. No copy is deleted for another.

use std::cmp::Reverse;

use super::placement::COPY_TARGET;
use super::{CopyCounts, StoredCopy, compute_footprint};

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
