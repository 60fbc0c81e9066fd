# A larger quota released waiting files at once

**Found by:** an independent test of recent fixes.

**Symptom.** Three episodes that had not fitted a new custodian were served on arrival.

**Cause.** They kept their serials, which the release of a later file had passed.

**Fix.** Such a file gets a new serial, and so do the shards and editions that waited for it.

**Test.** `larger_quota_releases_no_waiting_file_on_arrival`.

**Cost.** They go to the end of the schedule.
