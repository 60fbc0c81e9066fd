# A deleted single-file share was released

**Found by** an independent test of deposits and mirrors.

**Symptom.** The waiting file was published although the user had deleted it.

**Cause.** An absent share counted as an unplugged disk. A deleted shared directory did too.

**Fix.** If the nearest existing directory is on the file's device, the disk is there, and the file is withheld.

**Cost.** Moving a shared directory withholds its waiting files until it is shared again.

**Test.** `deposit_withdrawals::waiting_file_is_withheld_if_its_whole_share_is_deleted`. Before, both files kept waiting.
