# A collection named a withdrawn recording that was retagged under a new name (partly fixed)

**Found by** an independent test of the library.

**Symptom.** A listed file was retagged into a new file and deleted. After `share remove` of the retag, a stranger still read the old name
and hash.

**Cause.** [Edits were linked](bug-collection-names-a-renamed-edited-and-withdrawn-file.md) only by path or inode.

**Fix.** A scan that finds a listed file deleted links it to the unread new files in its directory, if those are at most 32.

**What remains.** An edit is not linked if it is indexed before the deletion, appears after it, or is in another directory. That needs the
sketch of the deleted file, so every listed file would have to be sketched beforehand. It was not attempted.

**Cost.** Withdrawing an unrelated file that arrived together with the deletion makes the collection outdated.

**Test.** `withdrawing_the_replacement_of_a_deleted_file_makes_its_collection_outdated` and
`known_issue_collection_names_a_file_that_was_deleted_after_its_edit_was_indexed` in the store.
