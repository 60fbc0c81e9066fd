# A batch of stable links starts a thread for each

**Found by** an independent test of the clients.

**Symptom.** 600 links gave 607 threads.

**Cause.** All lookups began at once. So did those of `follow refresh`.

**Fix.** Both look up 64 links at a time.

**Cost.** Each further 64 links take 8 s more.

**Test.** `urgent_commands::batch_of_lookups_is_bounded_and_blocks_no_urgent_command`.
