# Files that were shared after `deposit release` skipped the schedule

**Found by** an independent test of deposits and mirrors.

**Symptom.** They were public when the running transfer ended.

**Cause.** The command reopened the backlog.

**Fix.** It marks the queued files and closes the backlog. Those are sent before later files, and released without waiting for them.

**Cost.** None.

**Test.** `deposit::tests::ledger::release_on_request_includes_no_file_that_is_added_during_its_transfer`. It needs the new storage interface, so
it was not run on the old code; the script that found the bug showed it there, and now passes.
