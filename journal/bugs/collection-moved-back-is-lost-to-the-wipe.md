# The wipe did not find a collection that was moved down and back

**Found by** an independent test of the fixes to downloads.

**Symptom.** After `mv News Podcasts/News` and back, the wipe named the last paths of the episodes, exited with 1 and left the files.

**Cause.** A record derived its output directory from `directory_count`. A move to another depth set that to 0, so later searches started at
the new parent.

**Fix.** A record and its tombstone store their depth below the output directory, and a search starts at both. A directory that moves as a
whole still counts as that of its download.

**Cost.** Version 3 of restrictions.vesna. A move before the upgrade has no stored depth.

**Test.** `edition_directory::directory_that_was_moved_down_and_back_is_found` and
`wipe_finds_a_directory_that_was_moved_back_while_the_node_was_stopped`.
