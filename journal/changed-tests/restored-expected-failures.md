# Expected failures that are restored

Of the 18 that were [deleted as limits](limits.md), ten had an expected failure or a script again, and the old passphrase is [fixed](../bugs/old-passphrase-opens-later-data.md).
The other seven are restored from 4fc8f42 without a change, and so is one inverted test. Each still fails with its old message.

- `known_issue_entry_that_is_the_only_friend_online_chooses_the_address_in_a_beacon`
- `known_issue_record_of_a_friend_has_the_time_of_its_last_connection`
- `known_issue_flood_of_locators_delays_beacons_by_hours`
- `known_issue_seized_key_withdraws_more_by_filling_the_mirror_first`
- `known_issue_seized_key_renames_every_legacy_copy`
- `known_issue_seized_key_displaces_the_last_good_shards_from_a_small_mirror`
- `known_issue_false_hits_keep_repair_from_a_rare_shard`
- `known_issue_forged_claims_of_more_matches_prevent_paging`, which had been inverted

| Inverted tests | State |
| --- | --- |
| Three of `reasons.rs`; 50 searches a second for one word | Fixed. Their tests assert the right outcome. |
| Five of `probes/limits.rs`, two of `anonymity.rs`, the user without an online entry, two series of one name, withdrawals beyond a twentieth | Each has an expected failure or a script again. |
| A catalog cuts a text at 255 bytes | The known issues have it, with the script of a custodian's 512 bytes. |
| The 64 MiB of a passphrase, a word with the same stem, a quota of nine tenths | They stay ordinary tests of a documented figure. |
