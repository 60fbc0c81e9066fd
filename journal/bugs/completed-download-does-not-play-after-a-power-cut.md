# A completed download does not play after a power cut

**Found by** an independent check of clients' requests under faults.

**Symptom.** The first play broke off near the end.

**Cause.** The tree is not flushed, and a read that met its hole failed at once.

**Fix.** A read that the library's cache cannot serve hashes the recorded download on its own thread, stores the tree, and goes on. A file that lacks
its hash is marked as altered, and is not hashed again.

**Cost.** The first read waits for the hash of the whole file.

**Test.** `intact_playback::download_plays_after_its_cached_hash_or_tree_has_become_useless`.
