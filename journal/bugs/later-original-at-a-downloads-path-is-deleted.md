# A later original at a download's path is deleted without a question

**Found by** the list of the previous release's known issues.

**Symptom.** Delete and the wipe removed the user's file, if it had a download's content and was put at its path, or into its collection's directory,
after the download.

**Cause.** A file counted as the node's unless it was older than the download.

**Fix.** It is the node's only with the recorded creation time, and with the modification time that the node left. See [the
decision](../very-file-deletion.md).

**What failed.** The creation time alone let `cp` onto an existing download pass, since that keeps the inode.

**Cost.** A download that was restored from a copy, moved to another disk and back, or touched needs a confirmation or `--unproven`.

**Test.** `download_origin::file_that_another_program_has_written_is_deleted_only_after_a_confirmation`, and `deletion_model`.
