# A wrong clock at the custodian released a batch early

**Found by:** a review of the limits that the documents listed.

**Symptom.** A jump ahead, or the correction of a clock that was behind, released one batch of waiting files.

**Cause.** The schedule read the custodian's clock alone.

**Fix.** A batch is due when that clock and the median of the online friends' have both crossed a release time.

Rejected: reading the earlier of the two clocks, since its correction still moves it forward; and requiring that they agree, since a clock that stays wrong would
then stop all releases.

**Cost.** A custodian whose online friends all have stopped clocks releases nothing.

**Tests.** `jumps_of_one_clock_release_nothing_and_pause_nothing` and `clock_that_stays_wrong_releases_one_batch_a_day_and_its_correction_none` in `crates/vesna-deposit/tests/protocol/cases.rs`.
