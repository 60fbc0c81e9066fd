# An older database erased the only key of a deposit

**Found by:** a review of every place that deletes a file, confirmed on unchanged nodes.

**Symptom.** A custodian replaced `state.vesna` by an older copy. The start overwrote `deposit-recovery.vesna`, so a later deposit was unreadable for good.
Without any database, the deposits were neither listed nor served until they were accepted again.

**Cause.** The document was made equal to the database, and was read only if that had no key at all. It had no record of the consent.

**Fix.** The two are merged in both directions, and only the deletion of a deposit takes a key out of the document. The document also has each quota, from which a start
restores the account. If both have different keys for one deposit, the database's wins only if it opens a copy.

**Cost.** A deposit whose quota only 0.3.0 knew returns with a quota of 0: it is served, and takes no new file until `deposit accept`.

**Tests.** `older_copy_of_either_file_of_keys_loses_no_deposit` and `custodian_that_has_lost_its_database_still_reads_an_only_copy` in
`crates/vesna/tests/end_to_end/deposit_faults.rs`.
