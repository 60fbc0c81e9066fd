# A working key's revocation erased the marks of unseen episodes

**Found by** an independent test of downloads and editions.

**Symptom.** A follower that polled between a working key's revocation and the next redirect showed `0 new` for good.

**Cause.** A revocation cleared the set of new files, because the last additions may be a thief's.

**Fix.** The set stays, and is hidden while the stored edition's key is revoked or redirected. The next key's edition drops the files that
it does not list. Opening the link clears only the marks that were shown.

**Cost.** None.

**Test.** `revocation::unseen_episode_is_new_again_when_the_next_key_lists_it`. Before, the last list was empty.
