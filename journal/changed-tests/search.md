# Tests of transfers, searches and links that were changed or deleted

| Test | Change and reason | Covered by |
| --- | --- | --- |
| `known_issue_break_of_a_starved_circuit_restarts_its_timeout` | Fixed. Its case is one of five. | `break_of_a_starved_circuit_does_not_postpone_the_report_of_congestion` |
| `known_issue_returned_holder_is_found_late_in_a_busy_network` | Deleted. It asked for 30 s, which no network can afford for every waiting download. The documented figure is 3 minutes. | `download_that_has_waited_for_hours_searches_every_3_minutes_at_the_peak` |
| `waiting_download_never_stops_and_slows_with_the_load_of_the_network` | Same limits, but for one of 100 waiting downloads. A single one now floods more often. | `waiting_downloads_share_their_locators_and_yield_to_an_overload` |
| Simulator: the eight `known_issue_` tests of `completeness.rs`, and `known_issue_saturated_holder_loses_one_hit_of_a_sample` and `known_issue_redundant_hits_are_lost_unchecked_in_a_busy_network`; `known_issue_partitioned_entry_stays_active_in_a_quiet_network` | Deleted. Each expected a search to know of an answer that never arrived. No label claims that now, and `docs/internals/search.md` lists the cases. | `second_search_finds_the_file_whose_hit_was_lost_without_a_sign`; the other tests of both files are unchanged |
| `known_issue_holder_ignores_some_of_50_searches_a_second_for_one_word`, `known_issue_forged_claims_of_more_matches_prevent_paging` | The same reason. They now test the documented behaviour. | `holder_answers_most_of_50_searches_a_second_for_one_word`, `search_that_forged_hits_have_stopped_can_be_continued` |
| `known_issue_file_of_an_earlier_page_gets_no_second_name`, `known_issue_some_spellings_and_forms_are_not_found` | Deleted. They are limits in `docs/internals/search.md`. | |
| `known_issue_word_finds_another_with_its_stem`, `known_issue_series_of_one_name_with_disjoint_numbers_are_merged` | Limits of the heuristics, now asserted as documented | `word_with_the_same_stem_is_only_similar`, and the same name without the prefix |
| Simulator: the five tests of `probes/known_issues.rs`, now `probes/limits.rs`; two of `anonymity.rs`; three of `reasons.rs`; `known_issue_user_without_an_online_entry_finds_nothing` | Inherent limits of the threat model. Each has the same set-up, and asserts the limit instead of being expected to fail. | The same names without the prefix; `unused_route_through_a_removed_entry_times_out`, `route_to_a_source_that_has_lost_its_keys_times_out` |
| `known_issue_numbered_anthology_with_other_names_takes_an_episode`, `known_issue_file_that_two_series_share_is_listed_only_in_the_longer`, `known_issue_long_directory_is_cut_differently_for_each_tagged_file` | Fixed | `numbered_anthology_with_other_names_takes_no_episode`, `file_that_two_series_share_is_listed_in_both`, `cut_of_a_directory_does_not_depend_on_the_other_texts` |
| `file_that_two_seasons_share_does_not_join_them` | The second season has 4 rows instead of 3, since the shared file is listed in both. | |
| `hit_has_a_fixed_length_and_keeps_a_prefix_of_each_text` | A cut text kept at least 73 bytes. Now a directory keeps 249, a name 101 and a tag 22. | |
| `content_link`: `link_may_be_broken_into_lines`, `line_break_inside_a_long_extension_loses_nothing`, `name_is_neither_cut_nor_extended`, `stable_link_is_found_in_a_message_and_across_lines`, and the four tests of line breaks in `stable.rs` | A link ends at white space, so its lines are no longer joined. | `cut_wrapped_or_altered_link_never_gives_another_name_or_title` |
| `stable_link_may_have_a_typed_or_partly_decoded_title`, `decoded_punctuation_does_not_cut_a_title`; the case `?x=1&name=` of `other_spellings_are_accepted`; the typed link of `title_in_another_unicode_form_has_the_same_link` | A title with unencoded spaces or punctuation is no link, and no release printed another parameter. The end-to-end test types `%20`. | `title_without_a_checksum_may_be_decoded_and_is_refused_if_it_seems_cut` |
| `link_is_found_in_a_message`, `markup_does_not_extend_a_title`, `rest_of_a_message_does_not_extend_a_title`, `known_issue_remark_joins_a_title_of_one_word` | Merged, for links of every release. The remark no longer joins a title. The case `LINK(new)` was dropped: a link without a checksum is refused there. | `link_of_any_release_is_found_in_a_message` |
| `tests/browser/search.test.js` | Expects the new labels: *Signed by*, *were not found*, and *more may be available* in Russian | |
| `assert_same_fields` of the upgrade tests | Compares stable links by key and title, since they are now printed with a checksum | |
| `known_issue_search_does_not_look_for_a_revocation` | A search says *signed by*, which stays true after a revocation. The JSON field `publisher` is unchanged. | `search_names_the_signer_and_only_opening_the_edition_verifies_it` |
| `hit_cuts_tags_first_and_then_the_longer_of_name_and_directory` | The name is cut before the directory. | `hit_cuts_tags_first_and_then_the_name` |

## Whole descriptions

No hit cuts a text any more: see [the decision](../whole-descriptions.md).

| Test | Change | What covers it now |
| --- | --- | --- |
| `known_issue_long_name_from_a_source_loses_its_number` | Fixed, and renamed | `long_name_from_a_source_keeps_its_number` |
| `cut_tag_keeps_the_matched_words`, `hit_cuts_tags_first_and_then_the_name`, `cut_of_a_directory_does_not_depend_on_the_other_texts` | Deleted with the code that cut | `promises/lists.rs` |
| `hit_has_a_fixed_length_and_keeps_a_prefix_of_each_text` | Expects the whole description or its ID | `hit_has_a_fixed_length_and_has_or_names_its_whole_description` |
| `hit_with_short_texts_round_trips`, `hit_plaintext` | Shorter texts; the new layout | The same tests |
| `get_fails_if_it_leaves_out_a_result_whose_text_was_cut` | It accepted a result that was left out, and now requires it | `get_includes_a_result_whose_description_exceeds_a_hit` |
| `broad_query_keeps_its_first_hit_and_its_lowest_tags`, `paging/tests.rs`, `derived_values` | Tags have 16 bits, so those of the tests are 16 times as large | The same tests |

## Pages

| Test | Change | What covers it now |
| --- | --- | --- |
| `many_holders_of_the_same_files_need_not_all_confirm` | Its round without any hit raised the share to 1, which was the defect. That round now has the holders' end hits. | The same test, and `lost_hits_never_raise_the_share` |
| `filter_excludes_the_known_files_and_few_others`, `derived_values` | A share is in 65,535ths | The same tests |

## Lists of directories

| Test | Change | What covers it now |
| --- | --- | --- |
| `hit_plaintext` | A description has a text count, and a list's ID a file count | The same test |
| `announcement_fits_into_a_hit_and_has_the_terms_of_its_link` | Renamed, with the same assertions: its lengths are now those of a catalog | `announcement_fits_into_a_catalog_and_has_the_terms_of_its_link`, `statement_and_edition_with_a_title_of_30_letters_fit_into_a_hit` |
| `equal_descriptions_of_many_holders_are_requested_once` | One result stands for the holders that waited, so it checks their count | The same test |
