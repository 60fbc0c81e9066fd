# An edit after an undone withdrawal made a collection outdated

**Found by** an independent test of the fixes to withdrawals and renames.

**Symptom.** An episode was withdrawn, offered again and retagged. Its stable link then found no edition. This was a regression of 0744698.

**Cause.** `has_withdrawn_edit` followed the mark `OriginalContent` too, which on a withdrawal says that the content is offered again.

**Fix.** It follows only marks on content.

**Cost.** None.

**Test.** `collection_lifecycle::editing_a_file_whose_withdrawal_was_undone_leaves_its_collection_offered`. Before, the state was
`outdated`.
