# A cut during a lookup verified a revoked edition

**Found by** an independent check of recorded requests in a mesh under faults.

**Symptom.** The listener's line was cut before a revocation had arrived. `get` fetched the revoked edition, and after a late cut marked it
as verified.

**Cause.** A failed lookup still chose the edition. A dead link shows only after 5 s, so a late cut passed for a whole round, whose result
spared the download its own lookup.

**Fix.** An interrupted lookup starts no download. A result is not reused if its entry is lost within 6 s.

**Cost.** After such a late cut, the edition is still fetched, and its own lookup then marks it as revoked.

**Test.** `edition_replacement::interrupted_lookup_starts_no_download` and
`resolver::tests::result_is_not_reused_if_its_entry_is_lost_just_after_it`.
