# A publisher's old disk released embargoed files as a backlog

**Found by:** an independent test of deposits across restores. The disk image was from the time of the first transfer.

**Cause.** Its ledger had an open backlog, which every newer file joined. Only a ledger without any stored file checked the custodian's list for that.

**Fix.** A newer file in the list that the ledger cannot have sent cancels the backlog. A release beyond the ledger's last serial closes
it for newer files. Cost: an unfinished backlog may follow the schedule, until `deposit release`.

**Test.** `old_disk_of_a_publisher_does_not_reopen_the_backlog` in `crates/vesna-proto/src/deposit/tests/faults.rs`.
