# A pinned file at a former custodian is reported as lost (open)

**Found by** an independent test of the fixes after 0.3.0.

**Symptom.** A pinned file that only a former custodian has is reported as lost.

**Cause.** The state of a file reflects only the current custodian.

**Fix.** None yet.

**Test.** `tests/known-issues/pinned_file_at_a_former_custodian_is_reported_as_lost.py`, expected to fail.
