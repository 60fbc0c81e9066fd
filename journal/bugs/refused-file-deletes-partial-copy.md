# A refused file restarted the next upload at each connection

**Found by:** an independent test of publishing.

**Symptom.** A file that took longer than one connection never arrived.

**Cause.** Each start deleted all other partial copies, even if it started nothing.

**Fix.** A partial copy stays while the manifest shows its file and the quota has space for it.

**Tests.** `partial_copy_resumes_behind_a_file_that_is_refused` in `crates/vesna-deposit/tests/protocol/cases/recovery.rs`.
