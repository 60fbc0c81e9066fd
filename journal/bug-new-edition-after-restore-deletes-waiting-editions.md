# A new edition after a restore deletes the waiting editions (open)

**Found by** an independent test of the fixes to deposits.

**Symptom.** After a restore, `collection create` deletes the editions that wait. Their episodes are released, and the stable link omits
them until the new edition's release.

**Cause.** `is_earlier_part` is false for an edition whose members are unknown.

**Why it is open.** No fix was tried. The content that is read back from the custodian is not stored, so a fix must also defer the decision
after each restart, without releasing an unread edition that names a retracted file.

**Test.** `deposit_withdrawals::known_issue_new_edition_after_a_restore_deletes_a_waiting_edition`.
