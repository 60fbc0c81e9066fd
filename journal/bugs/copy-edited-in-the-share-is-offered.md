# A withdrawn copy that was edited in its quiet period was offered

**Found by** an independent test of the command line and the API.

**Symptom.** A withdrawn file or a download was copied into a share, and retagged 6 s later. Strangers fetched it.

**Cause.** A new file was not read for 10 s, so nothing tied it to the restricted content.

**Fix.** A postponed file with the size of restricted content is hashed once for each of its states, and indexed at once if it has that
content.

**Cost.** Such a file is read twice. An edit that comes before a scan has read the copy still counts as one outside the shares.

**Test.** `withdrawals::withdrawn_copy_stays_withheld_through_edits_in_its_quiet_period`. Before, it offered `public/1.mp3`.
