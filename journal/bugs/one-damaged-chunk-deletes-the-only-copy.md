# One damaged chunk deleted the only copy

**Found by:** an independent test of the background verification. After one flipped bit, a custodian unlinked the only copy of a
recording within 25 s.

**Cause.** The store deleted a whole copy after any failed read, on the assumption that it can be fetched again. The background
verification extended that to copies that nobody fetches.

**Fix.** A damaged copy becomes a partial copy with its intact chunks, and is marked `is_damaged` on the disk. The publisher or the
mirror completes it in place. The same holds for a fetch, a commit and a truncated file at a start. A copy with a damaged header is
served, since its description is authenticated. Neither the start of another deposited file nor the expiry of unlisted copies deletes a
damaged copy; a withdrawal, a purge, the end of the deposit and eviction do.

Cost: the thread that finds the damage reads that copy once in full. No command exports the intact chunks of a copy that has no source.

**Tests.** `damaged_copy_keeps_its_intact_chunks_until_it_is_repaired_or_deleted` and `copy_with_a_damaged_header_is_served` in
`crates/vesna-store/tests/store/copy_faults.rs`; `damaged_copy_without_a_source_is_deleted_only_after_a_withdrawal` in
`crates/vesna-proto/src/endpoint/mirror/tests/preservation.rs`.
