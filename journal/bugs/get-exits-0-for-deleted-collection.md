# `get` printed a directory that did not exist

**Found by** an independent test of downloads and editions.

**Symptom.** Just after the user had deleted a collection's directory, `get` exited with 0.

**Cause.** A request did not check the disk first.

**Fix.** It does. That check sends events before the response, so `get` now subscribes after its request and then reads the list; an
older event cannot replace a newer state.

**Cost.** `get` reads the list once.

**Test.** `edition_directory::deleted_directory_is_fetched_again`. Before, the status was 0 and the directory was absent.
