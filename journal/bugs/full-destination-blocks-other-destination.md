# A full destination blocked the same file elsewhere

**Found by** an independent test of downloads and editions.

**Symptom.** A second request for the hash showed `disk_full` on an empty disk.

**Cause.** Each retry took the oldest request.

**Fix.** Every request is tried before the transfer waits.

**Cost.** The waiting member of a collection may have to fetch its file again.

**Test.** `tests/disk/cases/downloads.sh`, `full_destination_blocks_no_other`. Before, it timed out.
