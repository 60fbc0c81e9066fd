# The manual's example kept a stable link offline for a year, without a date

**Found by:** an independent test in the role of an archivist.

**Symptom.** With the schedule chosen before the first share, 365 old episodes were released one a day. `deposit status` did not say when the link would work.

**Cause.** The example chose the schedule first, and the status had no time for an edition.

**Fix.** The example chooses the schedule after the first release. The status and the page have the time of each collection's next edition, and say if the link
opens nothing until then.

Rejected: letting the backlog ignore an earlier schedule. Publishers who deposit a week of new episodes first rely on it, and would have them released at once.

**Tests.** `status_has_the_time_at_which_a_link_starts_to_work` in `crates/vesna-deposit/tests/protocol/cases/links.rs`; `status_says_when_a_link_behind_the_schedule_starts_to_work` in `crates/vesna/tests/end_to_end/deposit_editions.rs`.
