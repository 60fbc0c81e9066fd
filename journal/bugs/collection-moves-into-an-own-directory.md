# A collection moved into a directory of the user's

**Found by** an independent test of downloads and editions.

**Symptom.** A collection in `News (2)` moved into the user's own `News` once it lacked an episode that was there. `get --output` moved a whole programme into a directory of favourites that had its oldest episode.

**Cause.** A directory counted as the renamed one if it had a lost file that was older than all the others.

**Fix.** A collection that still has files moves only if the request has an output path, and the directory has no other recording. One without files moves to an unnamed directory only on the second condition.

**Cost.** A directory that was renamed, updated under its old name, and given a recording of the user's is not recognized, so the programme is saved again inside it.

**Test.** `programme_identity::own_directory_with_the_title_and_a_lost_episode_gets_no_edition`, and `output_directory_with_the_oldest_episode_among_other_recordings_gets_a_copy`.
