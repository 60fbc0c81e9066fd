# A searcher adopted the wrong clock of its only friend

**Found by** an independent test of the changes to searches. The [fix for a leaf entry](wrong-clock-finds-nothing-through-leaf-entry.md) had caused it.

**Symptom.** The searcher's clock was right and its only friend's was a day behind. Searches for a file of that friend's other client were `complete` and empty.

**Cause.** A friend's clock replaces the own one if it is nearer to the median of the friends, and a sole friend is that median.

**Fix.** A sole friend corrects nothing.

**Cost.** None.

**Test.** A further case of `first_friends_clock_corrects_only_a_far_one_that_the_median_contradicts`.
