# A redirect made a listener save the programme again

**Found by** an independent test of downloads and editions.

**Symptom.** After `publisher redirect`, `get` of the unchanged link saved a second directory, with the episodes that the listener had deleted. A retracted episode stayed in the first.

**Cause.** An edition followed a collection only if both had one key.

**Fix.** A collection keeps the link by which it was first requested, or else a known publisher's followed one, and an edition follows it if that link, or else the link of the collection's key, now resolves to the edition. Following the keys alone
would fail when the root key replaces a working key, since no statement then names that. Taking the link of the latest request would let a stranger redirect to a publisher's key, and later away from it, with the directory.

**Cost.** None. A listener who already has two directories keeps them, and the newer one is updated. A collection that was requested by a hash link under a working key, and whose link the user does not follow as a known publisher's, is saved again when the root key replaces that.

**Test.** `programme_identity::redirects_keep_the_directory_and_the_deleted_episodes`, the next test, and `exports::import_after_a_redirect_keeps_the_directory`.
