# A withdrawal counted as arrived before its new edition, which a full disk refused

**Found by:** an independent test of publishing.

**Symptom.** `deposit status` had no *Withdrawn* or *Pending* line while the replacement was still uploading. After a stop, the stable link opened nothing. With under
256 MiB free at the custodian, the replacement never arrived.

**Cause.** Those lines counted unconfirmed rows only, and the reserve applied to every file.

**Fix.** A replacement is pending until it is stored. It may use the reserve, and overtakes a refusal of smaller files.

**Cost.** A depositor with modified software can fill the reserve, within its quota.

**Tests.** `withdrawal_is_pending_until_its_edition_is_served_even_on_a_full_disk` in `crates/vesna-deposit/tests/protocol/cases/links.rs`.
