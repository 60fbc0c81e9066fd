# Hiding directory names deleted the released edition

**Found by** an independent test of the fixes to deposits.

**Symptom.** After `--no-directory-names` and then `--directory-names`, the stable link was dead if a later edition waited or an episode had
been deleted. Sharing a subdirectory first, after a lost list of shares, did the same.

**Cause.** Any withheld edition with a successor was deleted, and the withholding of an edition that the library did not list never ended.

**Fix.** A withheld edition that was released is kept until its successor is released, unless a member was withdrawn. It is offered
again when the names are sent, and the disk itself has each member under its path. A deleted member needs only its directory.

**Failed attempt.** Offering it again by the index alone leaked a name. An independent test hid the names, renamed the
directory and sent them again, and a stranger got the old name. The index had not yet seen the rename, or the member was exempt. A hidden
name now also ends the exemptions.

**Cost.** After a rename or an edit of a member, the edition stays withheld until its successor is released.

**Tests.** `collection_with_a_hidden_name_is_kept_and_stays_withheld_after_a_rename` and
`superseded_collection_is_offered_again_with_its_directory_names` in `deposit_withdrawals`.
