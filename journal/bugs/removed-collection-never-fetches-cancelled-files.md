# `get` never fetched the rest of a cancelled and removed collection

**Found by** an independent test of the clients.

**Symptom.** A signed collection was cancelled after one file, and then removed from the list. `get LINK` fetched nothing, exited with
status 0, and said that the other files were not chosen or deleted. Later editions skipped them too.

**Cause.** The removal erased the cancelled members, and a listed file that is no member counted as declined.

**Fix.** The collection stores the fingerprints of those members in `cancelled_fingerprints`, until they are members again. They count as
additions, for a repeated request and for a later edition. A file that was cancelled on its own is still left out.

**Cost.** An optional field in the stored list, which tells cancelled files from deleted or unchosen ones. A collection that an earlier
release has removed still needs `--all`.

**Tests.** `repeated_request_fetches_the_cancelled_files_of_a_removed_collection`,
`next_edition_fetches_the_cancelled_files_of_a_removed_collection` and
`cancelled_file_outlasts_another_selection_and_deleted_one_stays_declined`.
