# A damaged file needed a review after it was deleted and restored

**Found by** an independent test of the fixes to withdrawals and renames.

**Symptom.** A file that was withheld as `changed` was deleted, and copied back from a backup within 2 minutes. It was `unreviewed`. This
was a regression of 07be1f6.

**Cause.** A damaged file made its successors suspected, as a private one does.

**Fix.** It does so only if its content is itself suspected.

**Cost.** As before 07be1f6, a damaged file is offered if an editor saves it anew under another name.

**Test.** `withdrawals::damaged_file_is_offered_after_it_was_deleted_and_restored`. Before, the file was not offered.
