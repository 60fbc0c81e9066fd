# A restored catalog with `/` in its title missed renames

**Found by** an independent test of publishing.

**Symptom.** The review of such a catalog showed nothing after a restore, although the library had a listed file under a new name.

**Cause.** The restore stored its rows under the title with `/`, and the review read them under the one with `-`.

**Fix.** [The review](../catalog-review-without-origins.md) needs no row from a restore.

**Cost.** None of its own.

**Test.** `review_is_the_same_after_any_order_of_commands`.
