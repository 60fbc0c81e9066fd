# Deleting the last retracted episode ends the sharing of a collection (ended in 0.3.0)

**Found by** an independent test of the fixes to downloads.

**Symptom.** A listener shares one episode, which an edition drops, and deletes it. The next episode is not offered.

**Cause.** No download is left that the user has added to the library, and that is the sign of consent.

**Failed attempt.** The collection stored the identifier of its shared directory when an edition dropped the last shared file. But Delete
removes that empty directory, since its name is the title, so the next edition has a new one. A consent that covers any directory at that
path would also share one that the user has deleted, which was a leak before. Deleting a last episode that is still listed ends the sharing
too, on purpose.

**Fix.** None. The share alone [is no such sign](edition-that-replaces-every-file-ends-sharing.md).

**Cost.** None.

**Test.** `known_issue_deleting_the_last_retracted_episode_ends_the_sharing`.
