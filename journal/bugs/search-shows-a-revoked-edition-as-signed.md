# A search showed an edition of a revoked key as signed

**Found by** a review of changed tests, which showed that only a label had changed.

**Symptom.** After a key was seized and its revocation published, a search listed the seized node's edition first, as *Signed by* the known publisher.

**Cause.** Only opening a collection looked for a revocation.

**Fix.** The hits of a known publisher's key wait for a lookup of its statements, 1 to 3 s after the first, and only if they match the query. A failed or unfinished lookup gives no
publisher. Nothing is stored. Showing the mark first and withdrawing it was rejected, since a pipe has printed it by then.

**Cost.** Such a result appears about 13 s late, after two more floods. Those show that somebody who searched for the collection's words has added its publisher.

**Test.** `search_names_a_signer_only_if_a_lookup_finds_no_revocation`.
