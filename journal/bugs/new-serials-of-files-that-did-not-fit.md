# New serials of files that did not fit defeated a release and a withdrawal

**Found by:** an independent test of recent fixes.

**Symptom.** `deposit release` omitted some of those files. One that was withdrawn later was served by a disk that returned after 30 days. Regressions of 69b23dc.

**Cause.** They got new serials even after a requested release, and a superseded edition among them was no backlog, so it ended that release. The tombstone had the new serial, and the absent disk the old one.

**Fix.** A backlog keeps its serials, and includes superseded editions. Before any other file arrives under a new serial at a custodian that may lack its disk, the publisher sends `WithholdAbsent`, whose record does not depend on a serial.

**Test.** `requested_release_includes_the_files_that_did_not_fit` and `file_that_gets_a_new_serial_is_recorded_for_an_absent_disk`.

**Cost.** If such a file is withdrawn, a disk that returns after 30 days withholds its copy instead of deleting it.
