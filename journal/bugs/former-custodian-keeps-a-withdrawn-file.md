# A former custodian keeps a file that was withdrawn while it was offline (ended in 0.3.0)

**Found by** an independent test of the [change that keeps lost recordings](former-custodian-deletes-a-file-lost-after-the-command.md),
which caused it.

**Symptom.** The former custodian withholds the file instead of deleting it, and `deposit withdraw HASH` is then refused. It is not served.

**Cause.** The record of the withdrawal is gone when that custodian returns. The three variants were run, and their causes only read:

- A change of custodian, and `deposit withdraw` of a deleted file that was waiting. Its record has `WITHHELD_SERIAL` and no `former_serial`,
  so it gets no tombstone, and the new custodian's confirmation erases the withdrawal.
- A change, `share remove` of the share or `deposit withdraw`, and `deposit stop`. `record_end` resets the ledger with its tombstones.
- `deposit stop`, `share remove` of the share, and `deposit request` for another entry. `set_custodian` resets the ledger.

**Attempt.** No fix was attempted, for lack of time to test one. The likely fix gives each pending `FormerCustodian` its own tombstones, with
the serial from before a withholding, which changes a stored format. Undoing the change would bring back the loss of an only copy.

**Workaround.** `deposit request` for that friend, `deposit withdraw --missing` and `deposit stop`. The request deletes the current deposit,
and uploads the library to that friend.

**Test.** `deposit::tests::former::known_issue_former_custodian_keeps_a_file_withdrawn_between_a_stop_and_a_request` shows the third variant.

An independent test of the first workaround, a new request to that friend with `deposit withdraw --missing` and `deposit stop`, showed that it
can delete an only copy at the current custodian. The manual now gives the friend's `deposit delete`, which that test saw work. The publisher's
status then names the former deposit until a restart.
