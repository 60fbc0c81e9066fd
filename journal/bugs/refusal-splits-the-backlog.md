# A full disk or quota released a part of the backlog

**Found by:** an independent test of publishing.

**Symptom.** 36 of 300 files were released at the first refusal, and the rest then took 20 a week.

**Cause.** A refused file counted as sent.

**Fix.** A backlog does not end while a file is refused.

**Cost.** A library that exceeds the quota waits for a larger one, for a schedule or for `deposit release`. The status names the refusal.

**Tests.** `backlog_that_fits_late_is_released_together_and_without_a_later_file` in `crates/vesna-deposit/tests/protocol/cases/faults.rs`.
