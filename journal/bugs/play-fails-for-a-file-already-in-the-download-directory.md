# Play fails for a file that is already in the download directory

**Found by** an independent check of clients' requests under faults.

**Symptom.** `listen` wrote nothing and exited with 1, although the request was completed.

**Cause.** Such a file has no tree until the library hashes it, and a read waited only for a running download.

**Fix.** A read that the library's cache cannot serve hashes the recorded download on its own thread, stores the tree, and goes on. A file that lacks
its hash is marked as altered, and is not hashed again.

**Cost.** The first read waits for the hash of the whole file.

**Test.** `intact_playback::file_that_has_the_content_completes_its_request_and_plays`.
