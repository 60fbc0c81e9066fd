# A mirror did not fetch a damaged copy again

**Found by:** an independent test of deposits and mirrors. After deleting a damaged copy, the mirror was idle, with nothing missing,
for up to 4 hours.

**Cause.** A reader's deletion did not reach the policy.

**Fix.** The store counts the copies that it loses or finds by itself, and a new count causes a review. A related wrong count showed in
a test: a replaced edition was counted as a copy until its rename was written. It is now left out.

Cost: none.

**Tests.** `damaged_copy_is_missing_at_once_and_is_fetched_again` and `replaced_edition_is_no_copy_while_its_rename_is_being_written`
in `crates/vesna-proto/src/endpoint/mirror/tests/preservation.rs`, and `mirror_and_custodian_replace_a_truncated_copy_without_a_fetch`
in `end_to_end/mirror_faults.rs`.
