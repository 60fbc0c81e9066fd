# A stranger's redirect retracted a verified programme after its publisher changed keys

**Found by** an independent test of the clients.

**Symptom.** As in the [earlier case](stranger-redirect-takes-a-directory.md), once the node knew that the publisher had moved to another key.

**Cause.** The stranger's link was ignored only while the collection's key was a known publisher's *current* one.

**Fix.** It is also ignored if the collection was opened as a known publisher's, or the user has named its key.

**Test.** `programme_identity::stranger_redirect_retracts_no_verified_episode_after_its_publisher_has_changed_keys`.
