# Hiding directory names deleted the released edition (partly fixed)

**Found by** an independent test of the fixes to deposits.

**Symptom.** After `--no-directory-names` and then `--directory-names`, the stable link was dead if a later edition waited or an episode had
been deleted. Sharing a subdirectory first, after a lost list of shares, did the same.

**Cause.** Any withheld edition with a successor was deleted, and the withholding of an edition that the library did not list never ended.

**Fix.** A withheld edition that was released is kept until its successor is released, unless a member was withdrawn.

**Failed attempt.** Offering it again when the names return was built, and removed. An independent test hid the names, renamed the
directory and sent them again, and a stranger got the old name. The index had not yet seen the rename, or the member was exempt. A hidden
name now also ends the exemptions.

**Cost.** The stable link opens nothing until the successor is released.

**Test.** `collection_with_a_hidden_name_is_kept_and_stays_withheld_after_a_rename`, and
`known_issue_superseded_collection_is_not_offered_again_with_its_directory_names`.
The first shows the deletion. The leak depends on timing, and only the independent scripts showed it.
