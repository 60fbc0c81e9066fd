# A damaged document stopped the node

**Found by:** a review of the documented limits.

**Symptom.** After one flipped bit in `identity.vesna`, `friends.vesna`, `publishers.vesna`, `mirror-catalog.vesna` or `catalogs.vesna`, the node did not start until the user restored a backup.

**Cause.** Each existed once.

**Fix.** Each has [a copy](../damaged-rows.md), which replaces it at the start. The first start of this release writes the copies.

**Cost.** Each save of these documents writes and flushes twice.

**Tests.** `damaged_document_gets_its_last_confirmed_content_from_its_copy` in `crates/vesna-store/tests/store/directory.rs`, and
`node_starts_with_its_friends_and_its_key_after_each_document_is_damaged` in `crates/vesna/tests/end_to_end/damaged_state.rs`.
