# A trashed collection saved its next edition in a directory of the user's

**Found by** an independent test of the fixes to downloads. No release had the bug.

**Symptom.** One episode was moved to a shared `Favourites`, and the collection was trashed. The next episode was saved in `Favourites`, and
offered. A directory that was renamed and then trashed was not filled again.

**Cause.** The search for a renamed directory ignored all trashed members, and a trashed directory was recognized by its name alone.

**Fix.** No rename is inferred if a member is in a trashed directory. Any directory in the trash's `files` is one; only a script checked
that part.

**Cost.** None.

**Test.** `directory_with_one_episode_of_a_trashed_collection_gets_no_edition`.
