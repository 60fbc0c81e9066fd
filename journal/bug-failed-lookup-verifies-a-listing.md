# A failed lookup counted as a check of a listing

**Found by** a review of the places that mark an edition.

**Symptom.** Without an entry, `collection show` said "Verified" of a collection that the node holds, and `follow refresh` exited with 0.

**Cause.** Both used what the node knew, whatever became of the lookup.

**Fix.** The listing has no mark and says why, and `follow refresh` fails.

**Open.** A search still marks a result by what the node knows (`known_issue_search_does_not_look_for_a_revocation`). A lookup for each
known publisher's hit would let anyone who replays a hit test which publishers the searcher knows. One for every signed hit would let a
stranger multiply each search's floods. After a disk image is restored, editions lose until midnight
(`known_issue_disk_image_is_restored_on_the_day_of_later_editions`): a serial that grows with the time shows that time, and a lookup just
before signing shows the entry who signs. Neither was built.

**Cost.** None.

**Test.** `revocation::failed_lookup_verifies_no_listing_and_refreshes_no_follow`. Before, the notice began with "Verified".
