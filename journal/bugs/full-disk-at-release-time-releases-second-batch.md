# A full disk caused a second batch

**Found by:** an independent test of deposits and mirrors. A custodian whose disk was full at a release released another batch at its
next start.

**Cause.** It offered the files first and saved the next time afterward, without a retry. A kill between the two had the same effect.

**Fix.** One write stores the batch's last serial and the next time, and only then are files offered. A reserve file gives that write
its space on a full disk. A schedule whose write fails is saved again at each check.

Rejected: only retrying the write, since each start on a disk that stays full would release a batch. Cost: `accounts-reserve.vesna` and
one optional field. Without the reserve, a release waits for space.

**Tests.** `unsaved_release_time_causes_no_second_batch` and `unsaved_schedule_is_saved_when_the_disk_has_space` in
`crates/vesna-proto/src/deposit/tests/schedule.rs`.
