# A restored revocation was dropped at the next change of a follow

**Found by** an independent test of the fixes to shares and collections.

**Symptom.** After a restore and `follow add` of another link, `get` fetched a thief's edition under the revoked key.

**Cause.** The restore brought the statement without the follow that kept it, so it was pruned.

**Fix.** The keys of restored statements count as links of interest, each until a follow, a publisher or a collection keeps it.

**Cost.** An optional field `restored_keys` in `editions.vesna`. To erase such a statement, follow its link and remove that.

**Test.** `revocation::restored_revocation_of_a_followed_link_outlasts_changes_to_other_links`. Before, `get` did not report the revocation.
