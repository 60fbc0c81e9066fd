# The list of withdrawals expired like a priority

**Found by:** an independent test of mirrors. A mirror that returned went on offering a withdrawn file of an expired priority.

**Cause.** Only the newest list was exempt from expiry. A priority shard whose files are all withdrawn looks like a list, and took that place
after a restart. A full list expired too.

**Fix.** No list expires, and a file that is added again leaves all of them. Cost: every mirror keeps one small shard for each 1,024 withdrawals,
and for each emptied priority shard.

**Test.** `list_of_withdrawals_outlasts_a_priority_shard_whose_only_file_is_withdrawn` in
`crates/vesna-proto/src/endpoint/mirror/tests/omissions.rs`.
