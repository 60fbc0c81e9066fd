# A correction held back the scheduled episodes until the weekly release

**Found by:** an independent test of publishing.

**Symptom.** After a correction, the stable link did not list an episode at its confirmed time.

**Cause.** The edition waited for the correction, which only the schedule released.

**Fix.** A due edition with a time takes the corrections that it names with it. See [the rule](../release-closure.md).

**Cost.** A correction can appear before the weekly release. The custodian must upgrade.

**Tests.** `edition_with_a_time_takes_its_correction_and_no_other_file_with_it` in `crates/vesna-deposit/tests/protocol/cases/links.rs`.
