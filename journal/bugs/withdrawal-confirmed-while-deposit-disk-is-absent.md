# A custodian without its disk confirmed withdrawals, and skipped a release

**Found by:** an independent test of deposits across restores. After the mount, strangers found the withdrawn recording. An overdue batch stayed
unreleased until the next time.

**Cause.** An absent directory counted as an empty deposit.

**Fix.** A directory that is created in place of absent ones gets a marker. While that is there, the data directory records keyed hashes of the
deleted and withheld files, and the returning disk gets those changes. An overdue release waits while such a deposit is empty. Refusing all
requests was rejected, since a lost disk must be refilled.

**Cost.** Until the disk returns, or for 30 days, whoever has the data directory can test whether a known file was taken back. Files to
withhold that were not sent again needed [a second fix](withholding-lost-while-deposit-disk-is-absent.md).

**Tests.** `retractions_that_were_confirmed_without_the_disk_apply_when_it_returns` and `overdue_release_waits_for_the_disk` in
`crates/vesna/tests/end_to_end/deposit_faults.rs`.
