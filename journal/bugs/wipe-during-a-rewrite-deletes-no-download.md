# The wipe during a passphrase change deleted no download

**Found by** an independent test of [the fix that accepts this wipe](page-wipe-waits-for-a-passphrase-change.md), before a release had it.

**Symptom.** `POST /api/wipe` with `delete_downloads` answered that the node had stopped. The data directory was gone, and every download stayed.

**Cause.** The wipe asked the node for its downloads, and that had stopped for the rewrite. The fix's test asked for no deletion.

**Fix.** A request that stops the node for a rewrite keeps its list of downloads in memory, and both routes of the wipe use that.

**Cost.** The memory of that list, until the next node runs.

**Test.** `wipe::page_wipe_overwrites_the_keys_while_a_request_rewrites_the_directory`, which now has a download.
