# Deleting a programme's only episode leaves its name, and a retry fetches all

**Found by** an independent test of the page.

**Symptom.** The name stayed readable in `state.vesna`. A red row without Delete remained, whose **Try again** fetched every episode, deleted or never
requested.

**Cause.** A signed collection keeps its entry, so that its next edition fetches no deleted file, and the entry had the whole list. Resuming any
finished collection cleared its declined files.

**Fix.** With its last download, the list is replaced by hashes of each file's content and path, and the stored collection is erased. The row says so,
and has Delete and no retry. Resuming a missing collection fetches no declined file.

**What failed.** Dropping the entry would bring every deleted episode back with the next nightly `get`. Erasing only the deleted name would mark which
episode that was.

**Cost.** The next `get` fetches the collection again. The title and the hashes stay until the row is deleted, and the names stay while another
episode is saved or the programme is followed.

**Test.** `tests/browser/last-episode.test.js`, and `editions::names_go_with_the_last_file_and_its_choices_stay` and
`resuming_a_missing_collection_fetches_no_deleted_file` in vesna-downloads.
