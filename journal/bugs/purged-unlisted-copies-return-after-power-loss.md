# Purged unlisted copies returned after a power loss

**Found by:** a second independent test of deposits and mirrors. After `mirror purge --unlisted` and a power loss, all copies were
back.

**Cause.** Nothing flushed the directory, and this purge stores no record.

**Fix.** The reply waits for [the flush](mirror-purge-reports-success-on-read-only-disk.md) of the directory.

Cost: one flush.

**Tests.** `purge_survives_a_power_loss` in `tests/disk/cases/custodian.sh`.
