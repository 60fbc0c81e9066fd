# `listen` says that a collection has no download

**Found by** a run of the end-to-end tests under load.

**Symptom.** It failed with "no intact file" in place of "is a collection".

**Cause.** The node had opened the collection, and discarded its partial download, before the first bytes were read.

**Fix.** After a failed first read, the command asks whether its download has become a collection.

**Cost.** None.

**Test.** `streams::listen_takes_one_file_of_any_size_and_no_collection`, which met that race once.
