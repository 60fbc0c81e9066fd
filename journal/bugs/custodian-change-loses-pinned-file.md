# A pinned file was lost silently after a change of custodian

**Found by:** an independent test of the operator's tools.

**Symptom.** The user deleted a pinned file before the new custodian had it. The former one had deleted its copy within seconds, and the status showed nothing missing.

**Cause.** A closed deposit gave up each file once the local copy was hashed, and an absent file that was never stored was not listed.

**Fix.** A former custodian keeps a pinned file until the current one has stored it. A pinned file that is gone is listed as missing, stored or not.

**Tests.** `former_custodian_keeps_a_pinned_file_until_the_new_one_has_it` in `crates/vesna-deposit/tests/protocol/cases/faults.rs`.
