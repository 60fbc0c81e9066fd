# Tests that changed with mirrors at full size

| Test | Change | Reason, and what covers it now |
| --- | --- | --- |
| `known_issue_mirror_lacks_a_listed_file_that_only_its_own_library_has` | Is `mirror_imports_a_listed_file_that_only_its_own_library_has`. It runs `mirror import --library` before it expects the copy, and no longer expects `failed_count` to be 0. | The copy needs a command, since an automatic one defeats `share remove`. Until then the mirror still looks for another holder. `own_mirror_does_not_offer_a_withdrawn_file_of_the_library` is unchanged. |
| `placement::tests::shards_beyond_the_listing_limit_are_counted` | Other quotas and footprints | The limit is now 1/256 of the quota, between 32 MiB and 2 GiB. The test still has a case that skips 8 shards. |
| The helper `read_shard` of `vesna-store/tests/store/mirror.rs` | Reads in a task | `poll_shard` is deleted. |
| The mock library of `vesna-deposit/tests/protocol` | All editions have one name, and their index is in the title tag. No assertion has changed. | Each had its own name, which now means a new title. So the model also never produced a `Superseded` tombstone. |

A model that did not write that change read its diff. No assertion changed, and real editions of one programme share a name too. Editions with different names are now
covered only by the end-to-end tests.
