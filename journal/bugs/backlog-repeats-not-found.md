# A download said `not_found` again while its holder was sending

**Found by** an independent test of the core, in its recorded load.

**Symptom.** A batch had waited for its holder, which returned. Its downloads then went from `queued` to `not_found` and back for minutes, and `get` gave up on three files.

**Cause.** Only a chunk withdrew the report, which then showed whenever the list of spare sources was empty. That is so during a search from the [backlog](../backlog.md), and also while the only source has a circuit.

**Fix.** A search from the backlog withdraws the report, and a download with a circuit is `connecting`. The first alone left the test failing on every seed.

**Cost.** None was seen.

**Test.** `backlog_reports_no_file_of_a_holder_that_has_returned`.
