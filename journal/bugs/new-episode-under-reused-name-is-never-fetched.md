# New episodes under a reused name were never fetched

**Found by** an independent test of downloads and editions.

**Symptom.** After one `latest.mp3` was deleted, no later one arrived.

**Cause.** Any new content at a declined path counted as a correction.

**Fix.** It is one only if the content that had the path has left the edition. A signed collection stores which fingerprints belong
together; one that an earlier release opened gets them with its next edition.

**Cost.** About 40 bytes for each listed file in `requests.vesna`.

**Test.** `edition_files::new_episode_under_the_former_name_of_a_deleted_one_is_fetched`. Before, it was not.
