# A collection returned under a redirected key

**Found by** an independent test of the fixes to shares and collections.

**Symptom.** A collection that was suspended during `publisher redirect` was later listed as offered, but its link did not open.

**Cause.** A sealed collection cannot be signed again, and unsealing ignored its key.

**Fix.** It stays outdated while its key is retired, until `collection create`. Signing it automatically was rejected: the old list could supersede an edition from another machine.

**Cost.** One `collection create`, whose edition has lost the order in which the files were added.

**Test.** `collection_lifecycle::collection_does_not_return_under_a_redirected_key`. Before, the state was `offered`.
