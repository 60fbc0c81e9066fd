# A restart undoes a withdrawal on a full disk

**Found by** a review of the documented limits.

**Symptom.** If the database refused a withdrawal even with its reserve, a crash or a restart before there was space offered the file again.

**Cause.** The withdrawal was only in memory, and the document of running withdrawals needs a free block too.

**Fix.** It also creates an empty file whose name is the keyed hash of the path or the content. A start finds the target among the entries and the files of the shares,
and repeats the withdrawal. The marker goes once the database has it.

**Cost.** Such a start may walk the shares once. On a read-only disk nothing can be recorded, so the command still fails and says so.

**Test.** `privacy::withdrawal_on_a_full_disk_survives_a_crash`.
