# Ending one deposit destroyed the key of the others

**Found by:** a second independent test of deposits and mirrors. One depositor stopped while the custodian's disk was unplugged, and
the other's copies were deleted at the next start.

**Cause.** An empty `deposits/` counted as proof of the last deposit.

**Fix.** The key is destroyed only if no other account exists either. Copies that do not open are no longer deleted.

The ended deposit's copies stay on the absent disk, and are not served.

**Tests.** `deposit_outlasts_its_absent_disk` in `tests/disk/cases/custodian.sh`, which timed out on fb2d487.
