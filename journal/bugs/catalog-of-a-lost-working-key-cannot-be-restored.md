# The catalog of a lost working key could not be restored by its link

**Found by** an independent test of publishing.

**Symptom.** With only the exported root key, `catalog restore LINK` was refused, since that key is redirected. After `publisher redirect` the link had no edition, and at its next poll a mirror stopped announcing the old one.

**Cause.** A redirect hides the former key's editions, and the restore needs one of them.

**Fix.** `publisher redirect` stores the key that it replaces. If the link has no edition, the restore takes that key's last one, unless the key is revoked. A mirror goes on announcing its edition until the new key has signed one. It applies nothing of it. Redirecting inside the restore was rejected: it would end the links of a colleague who still has the working key.

**Cost.** After a seizure without a revocation, the link gives the last edition of the seized key, so the manual says to restore by hash. Mirrors of 0.3.0 still stop announcing it.

**Test.** `root_key_restores_the_catalog_of_a_lost_working_key_by_its_link`.
