# A removal from a catalog waits for the maintainer's own files (open)

**Found by:** a review of the limits that the documents listed.

**Symptom.** With a custodian, the withdrawn name stays in the released catalog while another own file in the newest edition waits or is hidden.

**Cause.** A catalog has one newest edition, and a custodian releases it only after the files that it names. Releasing it earlier would publish their names.

**Not attempted.** The fix is what collections have: a removal signs the released edition again without the file, with its shards and index, and then each waiting one.

**Test.** `known_issue_removal_from_a_catalog_waits_for_a_missing_file` in `crates/vesna/tests/end_to_end/catalog_releases.rs`.
