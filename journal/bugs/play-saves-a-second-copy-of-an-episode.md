# Play saves a second copy of an episode

**Found by** an independent test of the clients.

**Symptom.** After a change of the episode's metadata, Play made a new request, whose file outlasted the collection.

**Cause.** It took a failure to open the file for the absence of a download.

**Fix.** A read that the library's cache cannot serve hashes the recorded download on its own thread, stores the tree, and goes on. A file that lacks
its hash is marked as altered, and is not hashed again.

**Cost.** The first read waits for the hash of the whole file.

**Test.** `intact_playback::download_plays_after_its_cached_hash_or_tree_has_become_useless`.
