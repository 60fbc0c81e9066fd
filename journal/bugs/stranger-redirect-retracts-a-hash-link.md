# A stranger's redirect retracted a verified programme that was fetched by its hash link

**Found by** an independent test of the [earlier fix](stranger-redirect-takes-a-directory.md).

**Symptom.** A listener fetched a stranger's link that led to a known publisher, and then that publisher's edition by its hash link. When the stranger redirected elsewhere, the verified episodes were retracted.

**Cause.** A request without a stable link left the stranger's link in control of the collection.

**Fix.** A collection under a known publisher's current key follows only a known publisher's link, or else that of its own key.

**Cost.** A listener who has added a working key as the publisher, and not the root key, saves the programme again when the root key replaces that.

**Test.** `programme_identity::stranger_redirect_retracts_no_verified_episode_that_was_fetched_by_its_hash_link`.
