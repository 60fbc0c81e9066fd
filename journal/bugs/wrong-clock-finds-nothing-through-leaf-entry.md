# A node with a wrong clock finds nothing through an entry that has no other friend (open)

**Found by:** the model of mirrors. A restored mirror whose clock was 400 days ahead copied nothing. A search says "No results".

**Cause.** A query is dated by its entry's median of its friends' clocks. For a leaf, that is the searcher's own clock, so other relays let
nobody answer.

**Why it stays open.** No fix was built. The leaf's own clock would only move the fault to a leaf with a wrong clock. The searcher's own median
would let friends that are no entries influence the date of its queries, and so mark them. Another entry, or the right time, ends it.

**Test.** `known_issue_wrong_clock_finds_nothing_through_a_leaf_entry` in `crates/vesna/tests/end_to_end/entries.rs`.
