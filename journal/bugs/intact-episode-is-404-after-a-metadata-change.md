# An intact episode gets 404 after a change of its metadata

**Found by** an independent test of the clients.

**Symptom.** After `cp -al` or `chmod`, the first request for each episode failed.

**Cause.** The read noticed the new change time, scheduled a hash, and failed instead of waiting.

**Fix.** A read that the library's cache cannot serve hashes the recorded download on its own thread, stores the tree, and goes on. A file that lacks
its hash is marked as altered, and is not hashed again.

**Cost.** The first read waits for the hash of the whole file.

**Test.** `intact_playback::download_plays_after_its_cached_hash_or_tree_has_become_useless`.
