# `deposit withdraw --missing` withdrew nothing while the list was lost

**Found by:** an independent test of deposits across restores. The command succeeded while the custodian was offline, and the files stayed served.

**Cause.** It only recorded that the list was given up, which nothing but the end of the deposit read.

**Fix.** When the list arrives, each file that the library has not had since the command is withdrawn. Until then, the status shows
one pending withdrawal.

**Test.** `withdrawal_of_the_missing_files_of_a_lost_list_applies_when_the_list_arrives` in `crates/vesna-proto/src/deposit/tests/faults.rs`.
