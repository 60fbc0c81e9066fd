# A newer edition failed a running `get`

**Found by** an independent check of recorded requests in a mesh under faults.

**Symptom.** A second `get` opened a new edition. The first exited with "the download was cancelled".

**Cause.** The new edition takes over the members, and the empty request is removed.

**Fix.** `get` follows the collection that now has its directory.

**Cost.** None.

**Test.** `edition_replacement::get_follows_the_edition_that_takes_over_its_files`.
