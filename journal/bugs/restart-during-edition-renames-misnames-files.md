# A restart during an edition's renames numbered the files

**Found by** an independent test of downloads and editions.

**Symptom.** Each file that had been renamed before the restart became `NAME (2).mp3`.

**Cause.** A file that was found at its target was moved there again, and collided with itself.

**Fix.** That search is gone, since [the records correct the list](random-editions.md). A file always leaves its name before it
takes the new one.

**Cost.** None.

**Test.** `edition_files::moves_that_a_crash_kept_from_the_list_are_not_repeated_on_other_files`. Before, it ended with numbered names.
