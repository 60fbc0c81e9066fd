//! The memory that the results of all searches share.
//!
//! A search takes a hit for a new file only while it holds less than the budget has left. So the
//! first gets half of the budget, and the next half of the rest. A refused hit counts as lost: the
//! list is incomplete, and a continuation asks for the file again.

/// The bytes as which a result counts, with the node's record of it. The text of lists is extra.
pub(super) const RESULT_BYTES: usize = 1000;

/// The budget for a search that goes on by itself, and for one whose user has asked for more.
const AUTOMATIC_BYTES: usize = 3_000_000;
const CONTINUED_BYTES: usize = 24_000_000;

/// What each search gets beyond the budget: enough for a series that is paged in a busy network.
const GUARANTEED_BYTES: usize = 400 * RESULT_BYTES;

/// Returns whether a search that holds `own_bytes` may take another result. `get_total_bytes` returns
/// what all searches hold.
pub(super) fn has_capacity(
    own_bytes: usize,
    is_continued: bool,
    get_total_bytes: impl FnOnce() -> usize,
) -> bool {
    let max_bytes = if is_continued { CONTINUED_BYTES } else { AUTOMATIC_BYTES };
    own_bytes < GUARANTEED_BYTES || own_bytes + get_total_bytes() < max_bytes
}
