# A share lost its options if another directory took its path (ended in 0.3.0)

**Found by** an independent test of the fixes to withdrawals and renames.

**Symptom.** An inner share with hidden directory names was moved out, a new directory took its path, and it returned under another name. A
search showed its directory names, and its documents were offered.

**Cause.** The identifier of the new directory overwrote that of the old one, in a scan or in `share add`.

**Fix.** A share keeps the exact identifiers of its former directories until a walk finds them. A removal and a backup keep them too.

**Cost.** `shares.vesna` has the optional `former_ids`, with one number for each replacement. While there is one, `share add` walks its
directory once more. On exFAT and Windows another directory may get such an identifier, so none is kept, and the bug remains.

**Test.** `renamed_shares::share_keeps_its_options_if_it_returns_after_another_directory_took_its_path`. Before, it offered the names.
`known_issue_new_directory_takes_the_path_of_a_renamed_share_on_exfat` in `tests/disk` shows what is open.
