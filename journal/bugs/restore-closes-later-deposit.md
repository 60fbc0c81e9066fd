# A restore closed a deposit that was started again

**Found by:** an independent test of the operator's tools.

**Symptom.** The backup had an ended deposit, and the same friend became the custodian again later. The restored node closed that deposit. A new request then ended its pins and
released its waiting files as a backlog.

**Cause.** Both deposits have one ID, and the phase `Closed` beat any head of the custodian's.

**Fix.** A restored node whose latest deposit had a confirmed end takes over an authentic, open head of a later generation.

**Cost.** A former custodian with modified software can replay such a head to a restored node, which then has it as its custodian until `deposit stop`.

**Tests.** `backup_of_an_ended_deposit_does_not_end_a_later_one_at_the_same_custodian` in `crates/vesna-deposit/tests/protocol/cases/faults.rs`.
