# A restart left another episode under a signed name

**Found by** an independent test of downloads and editions, which published random editions with kills between them.

**Symptom.** `get` exited with 0 and every entry was `completed`, but a listed name had another file's content, was numbered or was
absent.

**Cause.** The list is stored up to a minute after an edition's moves. A restart repeated them from the stale paths, and moved whatever
was there by then.

**Fix.** The library's records, which are flushed with each move, correct the list at the start (`vesna-downloads/src/recovery.rs`).
The moves run after a check of the files, and only on a file that is recorded with the member's content. Storing the list after each
move was rejected: a kill can still come between the two. The user's own renames and deletions before a move take the same path.

**Cost.** One check of the downloads before each batch of moves.

**Test.** `edition_files::moves_that_a_crash_kept_from_the_list_are_not_repeated_on_other_files`. Before, it ended with `03 (2).mp3`
and `04 (2).mp3`. The random test failed with four seeds, and passes with them now.
