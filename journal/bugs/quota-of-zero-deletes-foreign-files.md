# A start without a mirror deleted the user's files in `mirror/`

**Found by:** a review of every place that deletes a file, confirmed on unchanged nodes.

**Symptom.** `mirror/` was a link to a disk with recordings under their SHA-256 names. Each start with a quota of 0 deleted them.

**Cause.** Any name whose stem has 64 hexadecimal digits counted as a copy.

**Fix.** A copy's name has 48 leading zeros and no extension, and only such files are deleted, by a wipe too. A data directory without a mirror's key or state deletes nothing, since
the copies are another node's. A duplicate is deleted only after every chunk of the copy that stays was read.

**Tests.** `quota_of_zero_deletes_only_the_copies_of_this_mirror` in `crates/vesna/tests/end_to_end/mirror_faults.rs`.
