# A `collection create` that is refused has already offered the pending files

**Found by** an independent test of publishing.

**Symptom.** With a title that was taken or too long, the command exited with 1, and the new files of the directory were public.

**Cause.** The command line and the library accepted the files before any check.

**Fix.** Both first call `check_collection`, which checks the title and the hidden directory names of the offered files.

That left two transactions, so a hidden subdirectory with only pending files, or a disk that refused the edition, still failed the command after the acceptance. Now the acceptance takes the collection's options,
and stores the entries and the edition in one transaction, as `publish` does.

**Tests.** `programmes::collection_with_a_refused_title_has_accepted_no_file`, `collection_with_a_hidden_subdirectory_of_pending_files_has_accepted_no_file` and `collection_whose_edition_cannot_be_stored_has_accepted_no_file`.
