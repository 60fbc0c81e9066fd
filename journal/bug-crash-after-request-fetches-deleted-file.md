# A crash just after a request fetched a deleted file again

**Found by** the model-based test of editions, in 1 of 12 runs.

**Symptom.** A repeated request had verified its files. The node was killed, and one file was deleted by hand. The next start fetched it
again.

**Cause.** The end of a request is stored with a delay. A new file's record makes up for that, but a verification left no record, so the
start repeated it.

**Fix.** The file's record stores its last verification before that is reported.

**Cost.** One flush of restrictions.vesna for each verified file.

**Test.** `edition_model::crash_after_a_request_fetches_no_deleted_file_again`. The model no longer waits for the list to be stored.
