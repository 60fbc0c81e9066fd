# A redaction that was renamed at once left the original served (ended in 0.3.0)

**Found by** an independent test of the operator's tools.

**Symptom.** A redacted file was moved over a released one, and renamed 3 s later. The custodian went on serving the original.

**Cause.** The new content was never indexed at the old path, so the original counted as deleted, which keeps a released file served.

**Fix.** [The first scan that sees the replacement reports it](release-publishes-just-deleted-file.md), and the withholding outlasts the
rename. If no scan runs between the two steps, the disk looks as after a deletion and an unrelated new file, so that case is open.
Withholding every deleted file would close it, and would break the promise that a deleted file stays served.

**Cost.** That of the linked fix.

**Test.** `deposit_commands::replacement_that_is_renamed_during_its_quiet_period_withholds_the_original`. Before, the original stayed
released. `known_issue_file_is_replaced_and_renamed_between_two_scans` shows the rest.
