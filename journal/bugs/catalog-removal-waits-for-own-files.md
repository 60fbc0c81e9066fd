# A removal from a catalog waits for the maintainer's own files (open)

**Found by:** a review of the limits that the documents listed.

**Symptom.** With a custodian, the withdrawn name stays in the released catalog while another own file in the newest edition waits or is hidden.

**Cause.** A catalog has one newest edition, and a custodian releases it only after the files that it names. Releasing it earlier would publish their names.

**Not attempted.** The fix is what collections have: a removal signs the released edition again without the file, with its shards and index, and then each waiting one.

A withdrawn file that `catalog review --keep` leaves listed holds back its shard in the same way. A shard could ignore a withdrawn member that the review does not report,
but each omission of the review would then publish a name, which the custodian prevents today.

**Tests.** `known_issue_removal_from_a_catalog_waits_for_a_missing_file` and `known_issue_kept_withdrawn_file_holds_back_its_catalog` in `crates/vesna/tests/end_to_end/catalog_releases.rs`.
