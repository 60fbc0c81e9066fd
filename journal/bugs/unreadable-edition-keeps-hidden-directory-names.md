# An edition that could not be read back kept hidden directory names

**Found by** a review of [the fix for released editions](released-edition-keeps-hidden-directory-names.md).

**Symptom.** A restored publisher hid directory names. A custodian of 0.2.0 went on serving a released collection that showed them, and
so did any custodian beyond 16 MiB of collections.

**Cause.** A released collection was withheld only if the publisher had read its paths.

**Fix.** Each collection that cannot be read is withheld when a stored recording loses directory names to a share that hides them.

**Cost.** That includes unrelated collections, and lasts until each is made again. The ledger has the optional field `stored_depth`.

**Test.** `hidden_directory_withholds_a_released_edition_that_the_custodian_cannot_send_back`.
