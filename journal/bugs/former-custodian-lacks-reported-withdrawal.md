# A withdrawal counted as arrived while a former custodian still served the file

**Found by:** an independent test of the operator's tools.

**Symptom.** After a change away from an offline custodian, `deposit status` had no *Withdrawn* line. That custodian returned and served the file.

**Cause.** Only the current manifest was counted.

**Fix.** The count includes the withdrawn files at each former custodian that has not confirmed the end.

**Cost.** The line stays for as long as that custodian is away.

**Tests.** `withdrawal_is_pending_while_a_former_custodian_serves_the_file` in `crates/vesna-deposit/tests/protocol/cases/links.rs`.
