# A catalog omits the second name of a repeated episode (open)

**Found by** an independent test with an archivist's tasks.

**Symptom.** Only the first name of a content is listed. Browse lacks the rerun's date, and no mirror answers a search for it.

**Cause.** A shard, the index and a mirror's store each have one description for a hash.

**Fix.** None, and none was built. A second entry for one hash needs a new version of shards, which mirrors of 0.3.0 refuse whole, and several descriptions for each stored copy. Putting the other names into a tag would falsify that tag, holds 255 bytes, and counts as a rename toward the mirrors' 5%.

**Cost.** None.

**Test.** `tests/known-issues/catalog_omits_the_rerun_of_an_episode.py`.
