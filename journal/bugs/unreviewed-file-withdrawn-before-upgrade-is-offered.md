# Sharing a directory that 0.2.0 withdrew offers its unreviewed files (ended in 0.3.0)

**Found by** an independent test of the library.

**Symptom.** Release 0.2.0 withheld a file for a comment that named a person, and its directory was withdrawn. After the upgrade, that
directory was shared again, and a stranger fetched the file. In a terminal or the page, the preview lists the file with its flagged
comment, and asks. With `--yes`, `--json` or no terminal, nothing is shown.

**Cause.** That release recorded the pending review only in the file's entry, which the scan after a withdrawal deletes. The upgrade marks
the entries that still exist.

**Fix.** None was attempted in code, because the information is gone. That release also erases the acceptance of a content without an
entry, so an accepted file and an unreviewed one leave the same record. Any rule treats both alike. Withholding both would stop offering
every file with a comment or a cover picture that the user had accepted or excluded there. A withdrawal does not record its release, so
that rule would need a new stored field, or apply to every withdrawal.

**Test.** `known_issue_unreviewed_file_was_withdrawn_before_an_upgrade` in `library/restrictions/admission.rs` of `vesna-store`. It builds
that record directly, and does not run 0.2.0.
