# A withdrawn directory's copy in a public one offered its new files (ended in 0.3.0)

**Found by** an independent test of withdrawals.

**Symptom.** The files of a withdrawn directory were copied into one that offers files, with one that no scan had seen. That one was
offered.

**Cause.** A directory that offers a file was never suspected, so that one stray copy would not withhold all of its later files.

**Fix.** If a file without an entry has the relative path, the size and the sample of a withdrawn directory's member, the other files
without entries in its directory need a review. Later files do not. One that arrives a scan after the last known member is the same event as
a new episode, so no rule can withhold only the first.

**Cost.** An episode that arrives in the same directory at the same time needs `share accept`.

**Test.** `new_file_needs_a_review_if_it_is_copied_with_a_withdrawn_directory_into_a_public_one` and
`copy_of_a_withdrawn_directory_withholds_no_edit_and_no_file_elsewhere` in `withdrawals.rs`.
`known_issue_withdrawn_directory_is_copied_slowly_into_one_that_offers_files` shows what is open.
