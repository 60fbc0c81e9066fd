# After `deposit stop`, the original of an edited file cannot be withdrawn (ended in 0.3.0)

**Found by** an independent test of the [change that keeps lost recordings](former-custodian-deletes-a-file-lost-after-the-command.md),
which caused it.

**Symptom.** The custodian is offline at `deposit stop`, and the publisher then redacts or deletes a file. The custodian returns and keeps the
original, without serving it. `deposit files` is empty, and `deposit withdraw HASH` says that the node has no custodian.

**Cause.** Keeping the file is that change's stated cost, but `check_custodian` refuses the command that would delete it.

**Attempt.** No fix was attempted, for lack of time to test one. The likely fix lets `deposit withdraw HASH` add the hash to the `withdrawals`
of each pending `FormerCustodian`, and lists their `remaining_hashes` in `deposit files`.

**Workaround.** `deposit request` for that friend, `deposit withdraw --missing` and `deposit stop`. The request uploads the library to that
friend again, with the redacted version.

**Test.** `known_issue_original_that_is_edited_after_a_stop_cannot_be_withdrawn`, end to end.
