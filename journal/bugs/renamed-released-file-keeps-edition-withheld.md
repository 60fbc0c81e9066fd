# A file that was renamed after its release kept an edition withheld

**Found by** the deposit model under shifted clocks, with seed 5.

**Symptom.** A waiting edition stayed withheld after its deleted member had returned. It came with [another
fix](hidden-directory-names-are-released.md).

**Cause.** The end of the withholding needed the path of every member, also of one that was released and then renamed or edited.

**Fix.** The ledger records how far files were released when it withheld the edition, and ignores the paths of those files unless a name is
hidden.

**Cost.** One more optional field in the ledger.

**Test.** `deposit::tests::schedule::rename_after_a_release_does_not_prolong_the_withholding_of_an_edition`.
