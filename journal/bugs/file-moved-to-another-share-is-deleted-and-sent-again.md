# A file that moved to another disk was deleted and waited for a release again

**Found by** an independent test of deposits and mirrors.

**Symptom.** A new recording took the old path while the moved file was still in its quiet period.

**Cause.** That counted as an edit, and an edit deleted.

**Fix.** The custodian only hides the file, and offers it under its old serial when the library lists the content again. Waiting until no file is
being written was rejected: one running recording would keep an edited version served.

**Cost.** The file is hidden for the 10 s of the quiet period.

**Test.** `deposit_withdrawals::each_kind_of_edit_hides_the_old_version_which_can_be_recovered_or_withdrawn`. Its last step returns the old
content; the script that found the bug now passes.
