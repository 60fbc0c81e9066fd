# An unfinished collection ignored its own mirror

**Found by** an independent check of recorded requests in a mesh under faults.

**Symptom.** A collection was opened, and then copied by the node's mirror. With the publisher offline, `get` found none of its files.

**Cause.** The origin, which permits an import, was determined only when the list was read.

**Fix.** It is determined again every 3 s while the collection runs.

**Cost.** None.

**Test.** `download_imports::collection_that_was_opened_before_it_was_mirrored_takes_its_files_from_the_mirror`.
