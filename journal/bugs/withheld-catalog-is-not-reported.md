# No command said why a catalog was withheld

**Found by** an independent test of renames and exclusions in deposits.

**Symptom.** After `share add --exclude` of a waiting file that the catalog lists, or its move into an excluded directory, the custodian
withheld each later edition, and no command named `catalog remove`. After a correction of a waiting episode, `share remove` and
`catalog remove` of its current hash, the earlier hash kept the catalog withheld, and no command named it as the cause.

**Cause.** The [withholding](catalog-releases-name-of-withdrawn-file.md) is correct. Only `share remove` printed a notice, without hashes.

**Fix.** `deposit status`, `deposit release` and the other commands that print the deposit's state have a `Catalog` row with
`vesna catalog remove HASH` for each hash. `status`, `share add`, the `catalog` commands and the page do not show it.

**Failed attempt.** One command with all hashes was refused after a partial removal: a removed hash stays in the list until the withholding
ends, because the earlier withheld shard still has it.

**Cost.** The deposit's status in the API has the field `catalog_blocking_hashes`. With several catalogs, the printed command asks for `--catalog`.

**Test.** `status_and_release_name_the_hashes_that_withhold_a_catalog`.
