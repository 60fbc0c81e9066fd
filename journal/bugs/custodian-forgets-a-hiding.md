# A custodian served a hidden file again after a failed write or with an older database

**Found by:** a review of the limits that the documents listed.

**Symptom.** A file that the publisher had hidden, or withdrawn and kept, was served after a restart until the publisher connected.

**Cause.** The database was the only record.

**Fix.** Before the transaction, the custodian writes the update's generation into each copy that it hides. That overwrites the copy's description, and so needs no
free space. A copy with a later generation than the database is suspended until the depositor ends that. A failed mark is repeated at each check.

Rejected: one mark for the whole deposit. A crash between it and the transaction would take every file offline, for good if the publisher never returns.

**No fix is possible** if the copies are as old as the database, or if neither took any write before the restart. The custodian then has the same disk and the
same inputs as one whose publisher has changed nothing and is away, and that one must serve.

**Cost.** Two flushes for each hidden file.

**Tests.** `hidden_file_stays_hidden_after_an_unsaved_update_or_with_an_older_state` in `crates/vesna-deposit/tests/protocol/cases/recovery.rs`;
`custodian_with_an_older_database_serves_no_file_that_was_hidden_since` in `crates/vesna/tests/end_to_end/deposit_faults.rs`. The rest has three `known_issue_` tests beside the first.
