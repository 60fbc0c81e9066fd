# A kept earlier version keeps a name that the user ends later

**Found by** an independent test of the catalog's review.

**Symptom.** A listed file was corrected, and `catalog review --keep` left the earlier version listed. When its directory was then renamed or hidden, the review asked nothing, and the catalog kept the old name.

**Cause.** The earlier version has no entry to compare, and the review asked only whether a later version was withdrawn.

**Fix.** The review compares the listed path with the entries of the last version. An exclusion has only the keyed hash of its successor, so the library resolves those in memory.

**Cost.** A maintainer's node hashes the list of its entries once after each start or new correction of a listed file.

**Test.** `catalog_review::hidden_directory_of_a_corrected_file_outdates_its_kept_earlier_version`.
