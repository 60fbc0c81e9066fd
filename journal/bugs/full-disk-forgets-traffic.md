# A restart on a full disk forgets the month's traffic (ended in 0.3.0)

**Found by** an independent record of clients' requests, checked against the promises.

**Symptom.** The count fell from 10.1 MB to 32 kB, and the node relayed again.

**Cause.** `usage.vesna` is replaced by a new file, which needs a free block.

**Fix.** None. Overwriting it in place would risk a torn file, and the only reserve is kept for `share remove`, whose failure would be a
leak.

**Cost.** None.

**Test.** `known_issue_restart_on_a_full_disk_forgets_traffic`
