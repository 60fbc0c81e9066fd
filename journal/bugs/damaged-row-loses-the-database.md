# One damaged row lost the whole state database

**Found by:** a trial of the upgrade, which recorded it as a limit.

**Symptom.** After one flipped bit in any row of `state.vesna`, the node did not start. Deleting the file lost every share, withdrawal, followed link, request and download record.

**Cause.** The check at the start failed at the first bad row, and nothing read the others.

**Fix.** The node [rebuilds the database](../damaged-rows.md) from the intact rows, restricts the library if a lost row may have kept something private, keeps the damaged file, and reports it.

**Cost.** The repair needs space for a second database. An intact one costs one more read of its header.

**Tests.** `crates/vesna/tests/end_to_end/damaged_state.rs` flips a bit in each row and each page of a listener's, a custodian's and a publisher's database. `flipped_bit_costs_at_most_its_row_and_is_reported` and the
tests beside it, in `crates/vesna-store/src/database/tests.rs`, check that no loss is unreported.
