# Four previews that nobody reads block the page's wipe

**Found by** an independent test of the clients.

**Symptom.** The wipe got no answer, and the identity stayed intact.

**Cause.** Each preview waited for its client on one of the API's four pooled threads, and the wipe needed one. Four plays without a `Range` header
could take them too.

**Fix.** A preview, and each request that changes the directory, has a thread of its own. A play verifies 4 MiB for each job of the pool.

**Cost.** One thread for each open preview.

**Test.** `urgent_commands::previews_that_are_not_read_block_no_urgent_command`.
