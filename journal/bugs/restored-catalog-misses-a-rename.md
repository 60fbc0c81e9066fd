# A restored catalog keeps the name of a file that is renamed before it is shared again (open)

**Found by** [the trial of a catalog's review](../trials/catalog-review.md).

**Symptom.** A node with an empty library restores a catalog that lists `Ivanov.mp3`, and then shares that content as `Anonymous.mp3`. `catalog review` shows nothing.

**Cause.** A restore stores a row only for the files in the library or the deposit. An entry without one counts as somebody else's.

**Fix.** None. A row for every restored entry would keep 3 million paths in memory, and a mark on the catalog would change the stored format.
Repeating the restore stores the row, which the test also checks.

**Cost.** None.

**Test.** `known_issue_review_misses_a_rename_between_a_restore_and_the_first_share`.
