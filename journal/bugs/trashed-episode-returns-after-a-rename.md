# A trashed episode returned after a rename of its directory

**Found by** an independent test of the fixes to downloads.

**Symptom.** The user trashed one episode and renamed the directory. The next edition restored that episode under the old path.

**Cause.** Any member in the trash counted as trashed with the absent directory, and kept the rename from being followed.

**Fix.** Only a member whose directory is in the trash is restored. Trashed members do not count for a rename.

**Cost.** None.

**Test.** `edition_directory::trashed_episode_stays_in_the_trash_after_its_directory_has_moved`.
