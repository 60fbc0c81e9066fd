# A repeated `get` saved a second copy

**Found by** an independent check of clients' histories.

**Symptom.** After a download had left the list, `get HASH` saved it again outside its subdirectory.

**Cause.** A held copy gave the request its name, but no directory.

**Fix.** An earlier download in the output directory gives both, unless it belongs to a collection.

**Cost.** None.

**Test.** `download_identity::repeated_request_returns_the_unlisted_file_in_its_subdirectory`. Before, the path differed.
