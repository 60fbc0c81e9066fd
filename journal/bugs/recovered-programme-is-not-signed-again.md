# A recovered programme is not signed again

**Found by** an independent test of an archivist's work.

**Symptom.** A publisher fetched their own programme from a mirror and shared it. `share remove` left the name in the served list, `publisher redirect` ended its link,
and `publish` found no programme.

**Cause.** It counted as another publisher's collection, which is served unchanged.

**Fix.** A fetched collection that the user's key has signed becomes the user's own once it is shared. A second copy, or one under a former key, is not offered while it
names a withdrawn file.

**Cost.** None.

**Test.** `programmes::recovered_programme_is_signed_again_by_a_withdrawal_a_redirect_and_publish`.
