# Downloads do not play after their disk returns

**Found by** an independent test of the clients.

**Symptom.** Each got `stream_absent` for up to 10 minutes, although the list showed it as present.

**Cause.** The library had marked the file as unreachable until its next full scan.

**Fix.** A read that the library's cache cannot serve hashes the recorded download on its own thread, stores the tree, and goes on. A file that lacks
its hash is marked as altered, and is not hashed again.

**Cost.** The first read waits for the hash of the whole file.

**Test.** `intact_playback::download_plays_after_its_cached_hash_or_tree_has_become_useless`.
