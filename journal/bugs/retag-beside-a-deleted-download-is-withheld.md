# Deleting a download withheld the files that were retagged beside it (ended in 0.3.0)

**Found by** an independent test of the fixes to withdrawals and renames.

**Symptom.** Three deposited episodes were retagged in place, and an unrelated download in their directory was deleted within 10 s. Nobody
offered them any more. For downloads, this was a regression of 07be1f6.

**Cause.** All new content in the directory of a vanished private file counted as its possible successor.

**Fix.** A file with both the path and the exact identifier of an entry is the successor of that entry alone, in `suspect_successors` and in
`suspect_replacements`.

**Cost.** On exFAT and Windows, which have no exact identifiers, such a file still needs `share accept`. [An edit that overwrites an offered
file](edit-overwrites-an-offered-file.md) is no longer withheld when its private original vanishes in the same scan.

**Test.** `withdrawals::in_place_edit_stays_offered_beside_a_deleted_download_or_withdrawn_file`. Before, nothing was offered.
