# A refused Delete discards the verified chunks

**Found by** an independent check of clients' requests under faults.

**Symptom.** Delete of an edited download that was being fetched again failed with `download_changed`, and the download then began at 0. A refused
Delete of a collection had also deleted its other files.

**Cause.** The partial data was discarded before the storage was asked, and each file was judged only at its turn.

**Fix.** A command whose plan has a file that it may not delete is refused before anything happens. If the storage still refuses, the partial data
stays and the download goes on: it is discarded in a second step.

**Cost.** One edited episode keeps the others of its collection, until the user deletes them by their IDs or gives `--force`.

**Test.** `removal::partial_download_stays_until_the_earlier_file_is_deleted` in vesna-downloads, and
`deletion::copy_in_the_directory_of_a_collection_needs_a_confirmation_unless_it_is_older_or_accepted`.
