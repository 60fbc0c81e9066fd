# A repeated request skipped lost episodes after a restart

**Found by** an independent test of the fixes to downloads.

**Symptom.** Two of three episodes were unlinked. After a restart, `get` with the hash link exited with 0 and fetched neither.

**Cause.** A regression of `bug-repeated-hash-link-fetches-declined-episodes.md`. The stored list omits a member that is gone, so it counted
as declined.

**Fix.** A signed collection stores the fingerprint of each path whose file has vanished without a command, and a repeated hash link fetches
those. A first fix stored one flag, which failed beside a declined episode.

**Cost.** `requests.vesna` tells an episode that was deleted by hand from one that was never chosen, until the next edition or the deletion
of the collection. Delete leaves no such trace.

**Test.** `edition_directory::repeated_hash_link_fetches_a_lost_episode_after_a_restart`, `lost_episode_beside_a_declined_one_is_fetched`
and `episode_stays_lost_through_a_selection_and_a_deletion_of_others`.
