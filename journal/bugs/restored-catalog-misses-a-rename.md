# A restored catalog kept the name of a file that was renamed before it was shared again

**Found by** [the trial of a catalog's review](../trials/catalog-review.md).

**Symptom.** A node with an empty library restored a catalog that lists `Ivanov.mp3`, and then shared that content as `Anonymous.mp3`. `catalog review` showed nothing. Neither did it for a file that `--files` had listed before the library accepted it.

**Cause.** A restore stored a row only for the files in the library or the deposit. An entry without one counted as somebody else's.

**Fix.** [The review](../catalog-review-without-origins.md) asks about each entry that the library has under no matching path.

**Cost.** One question for each path that the maintainer had chosen before the library had the file.

**Test.** `review_finds_a_rename_between_a_restore_and_the_first_share` and `review_is_the_same_after_any_order_of_commands`.
