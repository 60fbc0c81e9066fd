# A withdrawal asks nothing about the earlier version that the catalog lists

**Found by** an independent test of the catalog's review.

**Symptom.** After an edit and `catalog review --keep`, `share remove` exited with 0, and the catalog went on listing the earlier version under the same name.

**Cause.** The decision is part of the earlier version's exclusion, and the withdrawal changed only that of the present content.

**Fix.** The exclusion of a replaced content has the keyed hash of its successor. The earlier version is outdated again while a later one is withdrawn, until the user keeps it in that state.
A link to the path instead would miss a rename, a withdrawal by hash and the removal of the share.

**Cost.** A seized disk confirms a guess that one content has replaced another. A version that is kept after such a withdrawal is not questioned by a second one.

**Test.** `catalog_review::withdrawal_of_a_corrected_file_outdates_its_kept_earlier_version`.
