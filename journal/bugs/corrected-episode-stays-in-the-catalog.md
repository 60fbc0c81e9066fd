# A catalog kept the episode that its publisher had corrected

**Found by** an independent test with an archivist's tasks.

**Symptom.** After a correction and the nightly `catalog add`, Browse had both versions under one name, and nobody was told.

**Cause.** The review compared a catalog only with the maintainer's own library.

**Fix.** [The review](../catalog-review-without-origins.md) also compares it with the current edition of each listed collection, and asks about retracted, replaced and renamed episodes. `--apply` changes those only by their hashes.

**Cost.** A programme that drops its old episodes causes a question for each.

**Test.** `episode_that_its_publisher_has_corrected_is_outdated_and_needs_its_hash` and `retraction_and_rename_by_the_publisher_outlast_the_edition_that_had_the_file`.
