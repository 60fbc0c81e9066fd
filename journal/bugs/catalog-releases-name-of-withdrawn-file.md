# A publisher's catalog released the name of a file that was withdrawn before its release (ended in 0.3.0)

**Found by** an independent test of the operator's tools.

**Symptom.** After `catalog add` and `share remove` of a waiting episode, the next release published a shard with its name and hash.

**Cause.** The members of a catalog are shards, so the withdrawal of a recording withheld only collections.

**Fix.** The ledger keeps the hash of such a file while an unreleased shard lists it, and withholds that shard and its catalog
(`ledger/catalogs.rs`). `share remove` names `catalog remove`. An independent test of deposits then found that `share remove` of a file
that was already deleted printed that notice, and withheld no catalog. `Ledger::exclude_files` now records those hashes too.

**Open.** A file that is only deleted or edited withholds no catalog, and a backup lacks these hashes.

**Cost.** No new edition is released until `catalog remove` names that file, not even one that withdraws another. The released edition
stays. The ledger has the optional fields `secret_hashes` and `lists_secret_file`.

**Tests.** `catalog_that_names_a_file_withdrawn_before_its_release_is_withheld`, `removal_of_a_deleted_file_withholds_its_catalog` and
`known_issue_catalog_names_a_file_deleted_before_its_release`.
