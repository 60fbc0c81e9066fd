# A crash just after a request fetches a deleted file again (open)

**Found by** the model-based test of editions, in 1 of 12 runs.

**Symptom.** A repeated request had verified its files. The node was killed, and one file was deleted by hand. The next start fetched it
again.

**Cause.** The end of a request is stored with a delay. A new file's record makes up for that, but a verification leaves no record, so the
start repeats it.

**Fix.** None. It needs a flush before each completion is reported. Nothing is lost, and Delete is not affected.

**Cost.** After a repeated request, the model now lets the list be stored before it deletes a file by hand. Its seeds, other steps and assertions are the same, and
the case has a test of its own.

**Test.** `edition_model::known_issue_crash_after_a_request_fetches_a_deleted_file_again`.
