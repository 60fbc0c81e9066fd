# A stable link waited for a replaced edition (ended in 0.3.0)

**Found by** an independent check of recorded requests in a mesh under faults.

**Symptom.** The publisher signed an edition during the lookup. `get --wait` never ended.

**Cause.** The request stored only the resolved hash, which nobody offered any more.

**Fix.** It stores the link too. Until the list arrives, the link is looked up again, and the request takes the newest hash.

**Cost.** A lookup after 3 s without the list, and then at intervals that double up to 5 minutes.

**Test.** `edition_replacement::stable_link_fetches_the_edition_that_was_signed_during_its_lookup`.
It [still waits](stable-link-waits-beside-a-hash-link.md) in two cases with a second request.
