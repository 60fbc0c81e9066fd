# A damaged list kept the wipe from deleting any download

**Found by** an independent test of the operator's tools.

**Symptom.** With an empty requests.vesna, the wipe of a stopped node deleted and named no download, and destroyed the intact records of
their paths.

**Cause.** `decode_files` gave up if either document was unreadable.

**Fix.** The wipe uses the other document, and still fails. With the records alone it deletes the downloads, except those that an earlier
release may have found. With the list alone it names them.

**Cost.** None.

**Test.** `wipe::wipe_deletes_or_names_the_downloads_that_the_intact_document_has`.
