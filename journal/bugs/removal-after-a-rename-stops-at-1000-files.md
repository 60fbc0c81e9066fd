# A removal after a rename withdrew only 1,000 files

**Found by** an independent test of limits.

**Symptom.** A directory of 1,100 deposited files was renamed, and removed at once. The custodian kept 100 of them, withheld.

**Cause.** The walk that matches renamed files ended after 1,000 items, so that a large new directory delays no withdrawal.

**Fix.** It ends after 1,000 consecutive items that the index does not know.

**Cost.** The command reads the metadata of every renamed file.

**Test.** `deposit_withdrawals::withdrawal_directly_after_a_rename_covers_over_1000_files`.
