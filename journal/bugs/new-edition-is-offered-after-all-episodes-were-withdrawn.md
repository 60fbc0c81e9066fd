# A new episode was offered after all others were withdrawn

**Found by** an independent test of the command line and the API.

**Symptom.** A listener stopped sharing each file of a fetched collection. The next edition's new file joined the library. Release fb2d487
did not do that.

**Cause.** `is_shared_collection` tested only whether a download had once been added to the library.

**Fix.** A download whose path or content is withdrawn does not count.

**Cost.** None.

**Test.** `collection_lifecycle::next_edition_is_not_offered_after_each_episode_was_withdrawn`. Before, `2.mp3` was offered.
