# An export copies a file that is withdrawn meanwhile

**Found by** a review of the causes of known bugs.

**Symptom.** `share remove` returned, and a running `collection export` went on to write that file and its name.

**Cause.** The export asked the library once, when it was planned.

**Fix.** It asks before each block whenever the library has changed, and fails with the name.

**Cost.** What was written before the withdrawal stays on the disk, as the error says.

**Test.** `collections::export_stops_at_a_file_that_is_withdrawn_meanwhile` in `vesna-store`.
