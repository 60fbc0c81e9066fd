# Tests of limits that are no longer listed as defects

A triage of the known issues of 0.2.1 classed these as limits of the design. Each asserted a property that the design does not have, and was
expected to fail. The threat model or the subject's page now states the limit.

These four guard a documented figure, and are ordinary tests now: `withdrawals_beyond_a_twentieth_stay_offered`, `catalog_cuts_a_text_at_255_bytes`,
`quota_of_nine_tenths_of_a_full_catalog_is_used_whole` and `passphrase_takes_64_mib_beyond_the_memory_bound`.

The old form of the third did not show the 6% that its row named. Its files are so small that the quota was under nine tenths of the catalog's footprint, so the
mirror took an ordinary share, 53 of 108 files. The manual now states that threshold.

These are deleted, and commit 4fc8f42 has them:

- `known_issue_entry_that_is_the_only_friend_online_chooses_the_address_in_a_beacon`
- `known_issue_invite_made_before_a_vpn_is_first_up_has_the_hidden_interface`
- `known_issue_record_of_a_friend_has_the_time_of_its_last_connection`
- `known_issue_symmetric_nat_and_another_nat_do_not_connect`
- `known_issue_node_behind_a_nat_whose_friends_have_all_moved_finds_none`
- `known_issue_copy_that_runs_while_the_original_is_off_is_not_noticed`
- `known_issue_recorded_dial_that_never_arrived_gets_one_reply`
- `known_issue_flood_of_locators_delays_beacons_by_hours`
- `known_issue_seized_key_withdraws_more_by_filling_the_mirror_first`
- `known_issue_seized_key_renames_every_legacy_copy`
- `known_issue_seized_key_displaces_the_last_good_shards_from_a_small_mirror`
- `known_issue_false_hits_keep_repair_from_a_rare_shard`
- `known_issue_short_unicode_title_is_decoded_as_russian`
- `known_issue_outdated_maintainer_signs_while_the_newer_edition_is_offline`
- `known_issue_key_of_an_added_link_lists_a_file_under_a_false_name_first`
- `known_issue_old_passphrase_and_old_copy_open_later_data`
- `known_issue_start_offers_a_set_up_below_an_unmounted_disk`
- `known_issue_plain_rename_replaces_a_file_that_appears_after_the_check`
