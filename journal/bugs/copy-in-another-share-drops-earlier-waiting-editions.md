# A copy in another share dropped the earlier waiting editions

**Found by** an independent test of scheduled releases.

**Symptom.** A publisher who deposited a day ahead never got a new edition released, if another share had a copy of an episode at its root.

**Cause.** The ledger described the copy, which has no directory, and inferred a hidden name for every superseded edition.

**Fix.** [The library judges the paths](hidden-directory-names-are-released.md).

**Cost.** None.

**Test.** `deposit_withdrawals::copy_in_another_share_drops_no_earlier_waiting_edition`.
