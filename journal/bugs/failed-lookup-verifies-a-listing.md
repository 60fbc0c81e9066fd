# A failed lookup counted as a check of a listing

**Found by** a review of the places that mark an edition.

**Symptom.** Without an entry, `collection show` said "Verified" of a collection that the node holds, and `follow refresh` exited with 0.

**Cause.** Both used what the node knew, whatever became of the lookup.

**Fix.** The listing has no mark and says why, and `follow refresh` fails.

**Open.** A search still marks a result by what the node knows (`known_issue_search_does_not_look_for_a_revocation`). A lookup for each
known publisher's hit would let anyone who replays a hit test which publishers the searcher knows. One for every signed hit would let a
stranger multiply each search's floods. A lookup of all known keys with each search would link a user's searches by that set. Polling
them in the background would let whoever gave the user a key of their own see when that user is online, and would still be hours late.
So every lookup leaks. Without one, the only correct result has no mark, and then nothing tells the original from a forgery.
A revocation that the node knows does remove the mark: `search_does_not_verify_an_edition_whose_revocation_is_known`.

**Cost.** None.

**Test.** `revocation::failed_lookup_verifies_no_listing_and_refreshes_no_follow`. Before, the notice began with "Verified".
