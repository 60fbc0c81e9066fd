# A `collection create` that is refused has already offered the pending files

**Found by** an independent test of publishing.

**Symptom.** With a title that was taken or too long, the command exited with 1, and the new files of the directory were public.

**Cause.** The command line and the library accepted the files before any check.

**Fix.** Both first call `check_collection`, which checks the title and the hidden directory names of the offered files.

**Limit.** The acceptance and the edition remain two transactions. A hidden subdirectory that has only pending files, or a full disk, still fails the command after the acceptance.

**Test.** `programmes::collection_with_a_refused_title_has_accepted_no_file`.
