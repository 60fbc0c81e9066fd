# `deposit release` skips a file that was just copied and deleted (ended in 0.3.0)

**Found by** an independent test of renames and exclusions in deposits.

**Symptom.** A waiting file is moved to another shared disk under a new name, or copied and deleted. `deposit release` right after that
exits with 0, and the file waits for the next release. Nothing is lost or released early.

**Cause.** The copy is new content in its quiet period of 10 s, so the library has no entry for it and is not indexing. The old path counts
as deleted, so the file is withheld and the command is not refused. The hashed copy then waits as a new file. This is a regression,
probably of the fix for [the release of a deleted file](release-publishes-just-deleted-file.md); it was not bisected.

**Not fixed.** Two changes were considered, and neither was implemented. A refusal while any file is in its quiet period would block
releases during every recording. Undoing the earlier fix would release deleted files again.

**Workaround.** Repeat `deposit release` when `deposit files` lists the new name.

**Test.** `known_issue_release_skips_a_file_that_was_just_copied_and_deleted`, which keeps the copy open in order not to depend on timing.
