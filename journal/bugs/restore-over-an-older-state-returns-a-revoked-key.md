# A restore over an older state returned a revoked key and an abandoned catalog

**Found by** a review of every field of the merge, after an independent test of the operator's tools.

**Symptom.** With a backup from after `publisher revoke`, the restored node had the revoked key of the replaced state, or the restore was refused for the loss of that key. A mirror followed the replaced state's earlier link.

**Cause.** Only the replaced state's revocations were applied, and only to the backup's key. The replaced state's link always prevailed.

**Fix.** The revocations of both sides erase the keys of both. The mirror's document has the time of the choice, and the later one prevails. The merge of two exclusions keeps each restriction of both, and that of the networks of `lan_discovery` keeps the common ones.

**Cost.** Two links that an earlier release has stored have no times, so the replaced state's stays. So does its link if the backup has none, although the mirror may have been turned off since. The first fix also renewed the time at each new edition, which an independent test found.

**Test.** `restore_returns_no_key_that_either_side_has_revoked` and `restore_keeps_the_catalog_that_the_mirror_has_followed_last` in `backup::both_orders`.
