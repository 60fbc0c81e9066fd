# Deleting the last retracted episode ends the sharing of a collection (open)

**Found by** an independent test of the fixes to downloads.

**Symptom.** A listener shares one episode, which an edition drops, and deletes it. The next episode is not offered.

**Cause.** No download is left that the user has added to the library, and that is the sign of consent.

**Fix.** None was tried. The share alone [is no such sign](bug-edition-that-replaces-every-file-ends-sharing.md).

**Cost.** None.

**Test.** `known_issue_deleting_the_last_retracted_episode_ends_the_sharing`.
