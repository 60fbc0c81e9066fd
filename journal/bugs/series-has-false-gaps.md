# A series was split, with false gaps, when its holders named it differently

**Found by** an independent test of the page. Two holders had the same 120 files under different names. The list had two series and 56
"missing" notes, the files were saved in two directories, and the player skipped episodes that were downloaded.

**Cause.** Each hash kept the name of whichever holder answered first, and series were grouped by that name alone.

**Fix.** A result keeps up to three other descriptions of equal rank, and takes the one whose naming most files have. Episodes that only
one holder sent join the series if some file has the same number under both namings, unless the numbers mostly collide. In one directory,
interleaved names that differ by a prefix are one series too, so the player follows such downloads.

Preferring the least name was tried first: a late forger could then rename any result. Now a single file keeps its first name.

**A relative.** In a collection, the player skipped a deleted episode without a note. It now names the gap, by the numbers in the names
or else by position.

**What stays open.** Two series of one name whose numbers do not collide are listed as one. Nothing tells them from two holders' halves
of one series.

**Tests.** `series_has_the_names_of_one_holder_whichever_answers_first` and `one_file_with_both_names_joins_a_series` saw mixed names
and gaps before. "the next episode of a collection names the deleted one before it", in `search-results.test.js`, got no gap.
