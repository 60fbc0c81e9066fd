# A node with a wrong clock found nothing through an entry that has no other friend

**Found by:** the model of mirrors. A restored mirror whose clock was 400 days ahead copied nothing. A search says "No results".

**Cause.** A query is dated by its entry's median of its friends' clocks. For a leaf, that is the searcher's own clock, so other relays let
nobody answer.

**Fix.** The searcher dates its queries by the leaf's own clock if that is over 20 minutes from its own, and nearer to the median of its friends. The leaf's clock alone would
move the fault to a leaf with a wrong clock. The median itself would let friends that are no entries set the date, and so mark the queries. Now they only choose between two
clocks, of which one finds nothing.

**Cost.** None.

**Test.** `node_with_a_wrong_clock_finds_files_through_a_leaf_entry` in `crates/vesna/tests/end_to_end/entries.rs`.
