# A configuration without the quota destroyed the mirror

**Found by:** an independent test of deposits and mirrors. After following the advice for an empty `config.toml`, one start destroyed
the mirror's key and copies.

**Cause.** An absent `mirror_quota_gb` meant 0, and 0 destroys.

**Fix.** A node that has a mirror's key or copies does not start without that line. The same guess was made for a lost key, under which
every copy was deleted as damaged. The mirror's key is now stored twice, and without both the mirror reports a failure and waits. No
store deletes a file that does not open under its key.

Rejected: keeping the copies at an explicit `mirror_quota_gb = 0`. It is the documented way to destroy them, and its user would believe
them gone. An old file that says 0 therefore still destroys. Cost: a deposit's copies under a lost key take space until the deposit
ends.

**Tests.** `configuration_without_a_quota_starts_no_node_and_deletes_no_copy` in `end_to_end/mirror_faults.rs`; fb2d487 started and
destroyed the key. `copies_outlast_a_lost_key_and_return_with_it` and `copy_under_another_key_is_kept` in the store's tests.
