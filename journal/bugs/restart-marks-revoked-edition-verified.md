# A restart during the lookup marked a revoked edition as verified

**Found by** an independent test of downloads and editions.

**Symptom.** A node that restarted within 8 s of opening an edition by its hash showed `verified`, although the network offered the revocation.

**Cause.** The pending lookup was in memory only, and an edition without one counted as checked.

**Fix.** The list of downloads stores `needs_lookup` with the collection, in the same write. It is cleared when a lookup has succeeded and
its result is on disk. Until then the edition is not verified, and the lookup is repeated whenever an entry is online.

**Relatives.** A lookup also counted as a check if no entry was online, if the entry went offline during it, or if a search could not
be started. It now succeeds only if every search had one entry for a whole round, and only such a result spares the next lookup.

**Cost.** One optional field in `requests.vesna`. The editions of an earlier list count as checked, since looking all of them up at the
first start would show the entry which programmes the user has.

**Test.** `revocation::edition_is_not_verified_until_a_lookup_has_succeeded`. Before, the rows had the publisher's name.
