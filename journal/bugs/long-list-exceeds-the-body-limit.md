# A long list exceeded the limit on a request

**Found by** an independent test of the page.

**Symptom.** **Download the new ones** failed for 730 episodes. So did `catalog remove` with 1,000 hashes, and `share add` with 200 long
exclusions.

**Cause.** These routes had the general limit of 64 KiB.

**Fix.** The routes that take the members of a download, the exclusions of a share or its preview, or hashes to remove, purge or withdraw
accept 256 MiB.

**Cost.** A client with the token can make the node buffer that much.

**Test.** `api::routes_accept_long_lists`.
