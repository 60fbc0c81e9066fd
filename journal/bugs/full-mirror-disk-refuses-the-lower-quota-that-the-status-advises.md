# A full disk refuses the lower quota that the status advises

**Found by** an independent test of the fixes after 0.3.0.

**Symptom.** On a disk that is full to the last byte, `mirror quota` fails, although the status advises it.

**Cause.** The command writes `config.toml` before the mirror evicts anything.

**Fix.** A write of `config.toml` that finds the disk full frees the database's reserve, and is repeated. That alone failed: only a commit created the reserve, and a mirror may never commit a row. So a mirror creates it when it loads.

**Rejected.** Evicting first would delete copies for a setting that may then not be saved.

**Cost.** 256 KiB on a mirror's disk.

**Test.** `lower_quota_frees_a_mirror_disk_that_is_full_to_the_last_byte` in `tests/disk`.
