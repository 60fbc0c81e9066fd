# A mirror on a read-only disk offers a withdrawn file (open)

**Found by:** an independent test of recent fixes.

**Symptom.** After `catalog remove`, a mirror whose writes fail still answers a search for the file.

**Cause.** A mirror reads an edition and its shards only from stored copies, so it cannot learn of the withdrawal.

**No fix was attempted.** It needs editions and lists of withdrawals that are fetched into memory. Serving nothing would make
[only copies unavailable](bug-read-only-disk-serves-no-copy.md) just when their disk is failing.

**Test.** `known_issue_read_only_mirror_offers_a_withdrawn_file` in `end_to_end/mirror_faults.rs`.
