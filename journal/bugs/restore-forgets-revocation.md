# A restore forgot revocations

**Found by** an independent test of the operator's tools.

**Symptom.** After `backup import`, an edition under a revoked key was verified again. If this node had published the revocation, nobody
offered it any more.

**Cause.** The backup had the known publishers, but neither `editions.vesna` nor `collections.vesna`.

**Fix.** A backup has the redirects and revocations that the node knows, and those that it offers, which the restored node offers again. The
loss of either file now stops the start, as that of the publishers does.

**Rejected.** Storing revocations in `publishers.vesna` would keep one fact in two files, and lose those of keys that the user has not
named.

**Relatives.** Opening a fetched collection again dropped the redirects that were served with it. They now stay.

**Cost.** One optional field in the backup. A backup cannot have a later revocation; the next lookup finds that.

**Test.** `revocation::restored_node_knows_the_revocations_that_it_has_learned_and_offers_those_that_it_has_published`. Before, `get` did
not say that the key is revoked.
