# A full disk hid a revocation from a follower

**Found by** an independent test of downloads and editions.

**Symptom.** With a full data disk, `follow refresh` exited with 0, and showed a revoked link as valid, with its publisher's name.

**Cause.** `record_resolution` only logged a failed save, and every later answer read the stored state.

**Fix.** A resolution that cannot be saved stays in memory, where `get_resolution` reads it, so it applies to follows, downloads and
searches alike. The indexer saves it again every 2 s and at shutdown. `follow refresh` fails while one is unsaved.

**Cost.** None.

**Test.** `revocation::follower_applies_a_revocation_that_it_cannot_store_and_stores_it_later`. Before, `follow refresh` exited with 0.
