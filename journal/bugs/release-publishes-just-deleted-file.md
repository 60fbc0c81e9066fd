# `deposit release` published a file that was just deleted or replaced

**Found by** an independent test of the operator's tools.

**Symptom.** `rm FILE; vesna deposit release` released the file. So did a replacement, within its quiet period of 10 s.

**Cause.** The command trusted the last scan, and a file that was still being written did not count as a new version.

**Fix.** The command waits for a new scan. If that times out, it compares the stamps with the disk, and is refused while a waiting file is
missing. A scan reports a postponed file as a new version if its size or its hash differs from its entry's.

**Cost.** A release takes one scan, or 5 s while files are hashed. A file with a new time and the same size is hashed twice. A slow copy of
the same content over a deposited file withholds that until it is indexed, and a waiting one then gets a later place in the schedule.

**Test.** `deposit_commands::release_right_after_a_deletion_withholds_the_file` and
`release_right_after_a_replacement_withholds_the_original`. Before, the file was released. The refusal has no test.
