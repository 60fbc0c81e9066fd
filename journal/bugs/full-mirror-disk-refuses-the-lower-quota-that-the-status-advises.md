# A full disk refuses the lower quota that the status advises (open)

**Found by** an independent test of the fixes after 0.3.0.

**Symptom.** On a disk that is full to the last byte, `mirror quota` fails, although the status advises it.

**Cause.** The command writes `config.toml` before the mirror evicts anything.

**Fix.** None yet.

**Test.** `tests/known-issues/full_mirror_disk_refuses_the_lower_quota_that_the_status_advises.py`, expected to fail.
