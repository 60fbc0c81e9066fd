# A kept entry of a catalog was never reviewed again

**Found by** an independent test of publishing.

**Symptom.** After `share remove`, `catalog review --keep` and `share add`, neither a rename nor an edit caused a question.

**Cause.** Keeping a withdrawn file erased it from the entry's origin.

**Fix.** [The review](../catalog-review-without-origins.md) has no origins. A decision holds only for the state that was shown.

**Cost.** None of its own.

**Test.** `review_is_the_same_after_any_order_of_commands`.
