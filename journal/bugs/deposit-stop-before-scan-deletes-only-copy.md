# `deposit stop` deleted an only copy that no scan had missed yet

**Found by** an independent test of deposits and mirrors.

**Symptom.** `rm FILE; vesna deposit stop` succeeded.

**Cause.** The check for missing files trusted the index.

**Fix.** It compares each stored file's stamp with the disk. A change of custodian uses the same check.

**Cost.** One `stat` for each file, at these two commands.

**Test.** `deposit_withdrawals::stop_right_after_a_deletion_deletes_no_only_copy`. Before, the command succeeded.
