# An output file that has the content is refused

**Found by** an independent test of the clients.

**Symptom.** `get --output FILE` said that it exists.

**Cause.** The check asked only the library's cache.

**Fix.** It hashes the file.

**Cost.** Other new requests wait for that hash.

**Test.** `intact_playback::file_that_has_the_content_completes_its_request_and_plays`.
