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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    #[should_panic(expected = "known issue: continued searches take")]
    fn known_issue_continued_searches_exceed_the_memory_bound_of_a_busy_relay() {
        /// A busy relay has 42 of its 50 MB in use without a search.
        const MAX_ADDED_BYTES: usize = 8_000_000;
        let mut search_bytes = [0; 6];
        for index in (0..2600).flat_map(|_| 0..6) {
            if has_capacity(search_bytes[index], true, || search_bytes.iter().sum()) {
                search_bytes[index] += RESULT_BYTES;
            }
        }
        let added_bytes: usize = search_bytes.iter().sum();
        assert!(
            added_bytes <= MAX_ADDED_BYTES,
            "known issue: continued searches take {added_bytes} bytes"
        );
    }
}
