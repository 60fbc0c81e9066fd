# An edit that was moved back counted as the intact episode

**Found by** an independent test of everyday use.

**Symptom.** The user moved an edit from `Title (retracted)` over its episode. That stayed `completed`, and `get` exited with 0.

**Cause.** The move was reported only for the old path, and the list takes a path only from requests for another hash.

**Fix.** The library also reports the overwritten download. The next request reuses the entry of the edit.

**Cost.** None.

**Test.** `edition_directory::edit_that_is_moved_back_over_its_episode_counts_as_altered`.
