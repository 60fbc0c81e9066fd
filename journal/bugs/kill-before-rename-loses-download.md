# A kill just before the rename lost a download

**Found by** an independent test of downloads and editions.

**Symptom.** After kills during a collection, `get` exited with 0 and files were absent. They counted as deleted by the user.

**Cause.** The record that is flushed before the rename counted as the completion, and the next start discarded the partial file.

**Fix.** That record is an intent. It is confirmed and flushed once the rename is durable, and only then completes a request at a
start. Looking for the partial file instead was rejected, since a local copy has none.

**Cost.** One more flush of the log for each file.

**Test.** `edition_files::kills_between_a_record_and_its_rename_lose_no_file`. Before, files were absent in 3 of 3 runs.
