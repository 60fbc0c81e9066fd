# Tests that changed when `complete` came to need a second query

See [the decision](../confirming-a-search.md).

| Test | Change and reason |
| --- | --- |
| `second_search_finds_the_file_whose_hit_was_lost_without_a_sign` | It asserted the bug: `complete` with 3 of 4 files. Replaced by `list_is_whole_whichever_single_hit_is_lost`. |
| `holder_answers_most_of_50_searches_a_second_for_one_word` | It allowed 499 wrong lists. `holder_of_many_matches_answers_every_search_for_a_common_word` has its set-up and allows none. |
| `holder_without_budget_for_its_few_matches_reports_the_omission` | It allowed lists that lack one file, on 4 seeds. It allows none, on 12. |
| `repetition_reaches_a_holder_whose_active_entry_was_killed` | One case of `holder_is_found_whenever_its_active_entry_is_killed`. |
| `every_hit_crosses_15_relays` | Now `every_hit_crosses_20_relays`, with 15, 18 and 20. |
| `late_hit_with_more_matches_withdraws_the_claim_at_once` | The hit is 13 s late instead of 7, since the list is first complete after 12 s. |
| `hit_after_a_long_silence_starts_another_round` | It asserted `complete` after one round, and tested a sign of loss that is deleted. Every sample now has another round: `sample_is_complete_only_after_a_check_that_returns_its_probes_and_nothing_else`. |
| `every_node_handles_each_query_exactly_once` | It counts 100 queries instead of 90: the ten searches with a hit have a second one too. |
| `full_filters_drop_queries_and_repeat_none` | The searchers stop their searches after 20 s. One whose second query is dropped is now incomplete, and its own node keeps it for `--more`. A version with 9 s passed only because it hid a defect of the filter, as two independent reviews found, and is undone. The limits and the time of the checks are unchanged. |
| `search_names_the_signer_and_only_opening_the_edition_verifies_it` | It asserted the mark on a revoked edition. `search_names_a_signer_only_if_a_lookup_finds_no_revocation` requires it before the revocation, and its absence after. |
| `relay_outside_the_flood_sends_four_batches_a_second_on_each_link` | It assumed that the relay has left the flood after 15 s, which two random intervals of up to 10 s do not promise. With other times of the queries, one seed left after 16 s. It now waits for that; the limit is unchanged. |

## The eleven deleted tests of lost hits

| At 4fc8f42, after `known_issue_` | Now |
| --- | --- |
| `lost_hit_of_a_holder_with_few_matches_is_not_noticed` | Passes: `list_is_whole_whichever_single_hit_is_lost` |
| `killed_relay_loses_hits` | Passes: `hits_that_a_killed_relay_has_lost_are_sent_again` |
| `holder_whose_active_entry_is_killed_misses_a_search` | Passes: `holder_is_found_whenever_its_active_entry_is_killed` |
| `holder_misses_a_search_while_its_entrys_other_friends_are_silent` | Passes: `holder_is_found_after_the_only_other_friend_of_its_entry_has_died` |
| `holder_whose_entry_returns_misses_a_search` | Passes: `holder_is_found_whenever_its_chosen_entry_replaces_its_fallback` |
| `forged_hits_for_250_files_displace_a_true_hit` | Passes: `forged_hits_for_250_files_displace_no_true_hit_for_good` |
| `saturated_holder_loses_one_hit_of_a_sample` | Passes, as it did before this change: `holder_without_budget_for_its_few_matches_reports_the_omission` |
| `redundant_hits_are_lost_unchecked_in_a_busy_network` | Passes, as it did before this change: `sample_whose_hits_a_relay_may_have_made_redundant_is_checked_in_a_busy_network` |
| `hits_are_lost_across_18_relays` | Passes since routes have 31 slots: `every_hit_crosses_20_relays`. `known_issue_hits_are_lost_across_24_relays` shows the rest. |
| `holder_of_the_named_file_confirms_for_one_that_left` | Restored unchanged, and expected to fail |
| `partitioned_entry_stays_active_in_a_quiet_network` | Its harm is fixed: `search_goes_through_a_second_entry_only_if_its_queries_have_not_reached_it`. The entry still stays active: `known_issue_files_stay_behind_a_cut_off_entry_in_a_quiet_network`. |
