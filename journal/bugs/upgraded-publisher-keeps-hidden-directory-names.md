# An upgraded publisher's released edition kept hidden directory names

**Found by** an independent test of the fixes to deposits.

**Symptom.** With one edition released and one waiting at the upgrade, `--no-directory-names` left the released one offered.

**Cause.** The old ledger has neither its members nor its content, and only waiting collections were read back from the custodian.

**Fix.** A released collection that has a successor is read back too, if the custodian answers reads.

**Cost.** Sending the names again does not offer that edition again. The link works once its successor is released.

**Test.** `deposit_withdrawals::hidden_names_withhold_a_superseded_collection_with_unknown_members`.
