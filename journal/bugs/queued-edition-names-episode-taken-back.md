# A queued edition named an episode that was taken back

**Found by** an independent test of scheduled releases.

**Symptom.** While the custodian was offline, an episode and its edition were queued, and the episode was deleted or overwritten. The
edition was released with its name, and `get` failed for every listener.

**Cause.** The ledger erases a file that leaves the library before it is stored, and a member without a record withheld nothing.

**Fix.** An unreleased collection is withheld while neither the library nor the custodian has one of its members.

**Cost.** It caused [a regression at `deposit request`](deposit-request-withholds-a-public-edition.md), which is fixed.

**Test.** `deposit::tests::schedule::edition_is_withheld_while_a_member_that_was_never_stored_is_absent`.
