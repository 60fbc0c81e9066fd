# A crash just after a request fetched a deleted file again

**Found by** the model-based test of editions, in 1 of 12 runs, and later with seed 102.

**Symptom.** A request had verified or saved its files. The node was killed, and one file was deleted by hand. The next start, or the one
after a second kill, fetched it again.

**Cause.** The end of a request is stored with a delay. A new file's record makes up for that, but a verification left no record, and that
of a deleted file is erased.

**Fix.** The file's record stores its last verification before that is reported, and its tombstone keeps both completions.

**Cost.** One flush of restrictions.vesna for each verified file. A tombstone has the number of its request.

**Test.** `edition_model::crash_after_a_request_fetches_no_deleted_file_again` and
`outdated_list_fetches_no_file_that_the_library_has_found_deleted`. The model no longer waits for the list to be stored.
