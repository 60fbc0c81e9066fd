# A custodian kept a file that was withdrawn directly after a rename

**Found by** an independent test of the fixes to withdrawals and renames.

**Symptom.** `share remove` said that the custodian deletes its copy, but that only withheld it.

**Cause.** The removal for the deposit selected entries by their paths alone.

**Fix.** It also selects an entry whose exact identifier, size and modification time are found at the removed path. The old version of a
file that was also edited is only withheld, since the custodian may have its only copy.

**Cost.** None.

**Test.** `deposit_withdrawals::withdrawal_directly_after_a_rename_deletes_only_unchanged_content`. Before, the custodian stored 2 files.
