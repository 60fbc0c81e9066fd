# `get` printed a directory that did not exist

**Found by** an independent test of downloads and editions.

**Symptom.** Just after the user had deleted a collection's directory, `get` exited with 0.

**Cause.** A request did not check the disk first.

**Fix.** It does. That check sends events before the response, so `get` now subscribes after its request and then reads the list; an
older event cannot replace a newer state.

**Cost.** `get` reads the list once.

**Test.** `edition_files::get_fails_for_a_collection_whose_directory_was_just_deleted`. Before, the status was 0.
