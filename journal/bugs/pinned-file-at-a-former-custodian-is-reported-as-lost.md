# A pinned file at a former custodian is reported as lost

**Found by** an independent test of the fixes after 0.3.0.

**Symptom.** A pinned file that only a former custodian has is reported as lost.

**Cause.** The state of a file reflects only the current custodian.

**Fix.** A file that a former custodian stores is withheld, and not lost. It does not keep the current deposit from ending if that never had it, and a return to the former custodian keeps its pin.

**Cost.** None.

**Test.** `deposit_origins::pinned_file_that_only_a_former_custodian_has_is_not_lost_and_returns_with_it`.
