# A depositor renamed another's file

**Found by:** a review of the code. Of two deposits with one content, the one with the lower ID named it.

**Cause.** Equal hashes were merged in the order of the stores.

**Fix.** A copy that is released gets a rank above those of the deposits that already offer it, and the lowest rank names the file. A
search that only the later name matches still finds that one, as it would at any holder.

Rejected: sending both names, which would change what a count of results means. Cost: one optional field in a description.

**Tests.** `later_depositor_does_not_rename_a_file_at_a_common_custodian` in `end_to_end/mirror_faults.rs`; fb2d487 answered with a
forged name.
