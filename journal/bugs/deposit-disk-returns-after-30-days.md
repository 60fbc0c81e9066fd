# A deposit disk that returned after 30 days served withdrawn files

**Found by** an independent test with shifted clocks.

**Symptom.** A custodian without its disk confirmed a withdrawal on day 28. The disk returned on day 31, and strangers found the file.

**Cause.** The record of retractions identifies files, so it was erased 30 days after the substitute directory was made. The custodian then
no longer told the two directories apart.

**Fix.** An expired substitute keeps a marker. A second record, in the form of that for a covered substitute, stays until the disk returns.

**Cost.** The document `deposit-originals`. If the disk is lost, it has a serial and a byte for each deleted file until the deposit ends. A file
that the substitute lacked is known by two bytes, so the returning disk withholds it instead of deleting it, with 1 in 65,536 others.

**Test.** `deposit_faults::withdrawals_reach_both_directories_after_the_disk_was_absent_for_over_30_days`.
