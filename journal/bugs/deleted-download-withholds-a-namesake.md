# A deleted download withheld an older file of the same name

**Found by** an independent test of the fixes to withdrawals and renames.

**Symptom.** The download `01.mp3` was deleted, and an album was shared within a minute. Its own, older `01.mp3` was `unreviewed`. This was
a regression of 07be1f6.

**Cause.** The name alone made a file a possible successor.

**Fix.** It does not if the change time of that file is earlier than the last write of the vanished one. No program can restore a change
time.

**Cost.** Only exact times on one device are compared, since a wrong clock would offer a private edit. A namesake on another disk, on exFAT
or Windows, or of a withdrawn file, whose times are not stored, still needs `share accept`.

**Test.** `withdrawals::older_file_with_the_name_of_a_deleted_download_is_offered`. Before, nothing was offered.
