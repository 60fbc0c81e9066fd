# A released file was withheld when its publisher deleted her copy

**Found by** an independent test of deposits and mirrors.

**Symptom.** A file that the schedule had released while the publisher was offline became `withheld` for good.

**Cause.** The ledger decided from its last report, which was older than the release.

**Fix.** The ledger stores the first release time after the last report. A deletion before that time withholds the file, even if the custodian
releases it before they meet. After it, the next report decides. A custodian's old disk had the same effect, so the highest released serial is
kept too.

**Cost.** A file that is deleted after its release time stays served, even if the custodian was offline then and released it late.

**Test.** `deposit::tests::ledger::deletion_without_a_connection_withholds_a_file_only_if_it_precedes_the_release`. It needs the new storage
interface, so it was not run on the old code; the script that found the bug showed it there, and now passes.
