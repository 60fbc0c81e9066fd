# The list of bugs

Every bug that is known since fb2d487, with its file and its first test. The files have who found each, its cause, the attempts and the cost.
**This list is as of 0.2.1.** The four rules ended most of its open and partly fixed rows: see [the allow-list](../allow-list.md), [the manifest](../deposit-manifest.md),
[the download record](../download-record.md) and [requests](../requests.md). The files in `changed-tests/` say what became of each test, and the
[known issues](../../docs/known-issues.md) list what is open now.
[The audit](../reviews/destructive-operations.md) lists the places that can destroy data.

## Open

Their tests are expected to fail.

| Bug | Test |
| --- | --- |
| [The key of an added link lists a false name first](added-link-lists-false-name-first.md) | `known_issue_key_of_an_added_link_lists_a_file_under_a_false_name_first` |
| [A node remembers a search that it answered for hours](answered-search-is-remembered.md) | `known_issue_holder_remembers_a_search_after_60_s` |
| [A collection names a withdrawn recording that was retagged under a new name](collection-names-a-retagged-and-withdrawn-file.md) | `known_issue_collection_names_a_deleted_file_whose_replacement_is_withdrawn` |
| [Copies lose the last words of long texts](copies-lose-words-of-long-texts.md) | `known_issue_deposit_cuts_a_text_at_512_bytes` |
| [Deleting the last retracted episode ends the sharing of a collection](deleting-last-retracted-episode-ends-sharing.md) | `known_issue_deleting_the_last_retracted_episode_ends_the_sharing` |
| [After silent damage, `deposit stop` deletes the only intact copy](deposit-stop-deletes-only-intact-copy.md) | See the file |
| [A download got no byte for 43 s on congested routes](download-stalls-on-congested-routes.md) | `known_issue_break_of_a_starved_circuit_restarts_its_timeout` |
| [An edition that is withheld at a restore does not return](edition-withheld-at-restore-does-not-return.md) | `known_issue_edition_that_is_withheld_at_a_restore_does_not_return` |
| [An entry can see what its client does](entry-sees-its-client.md) | `known_issue_entry_learns_who_searches_for_what` |
| [False hits mislead repair](false-hits-mislead-repair.md) | `known_issue_false_hits_keep_repair_from_a_rare_shard` |
| [A former custodian keeps a file that was withdrawn while it was offline](former-custodian-keeps-a-withdrawn-file.md) | See the file |
| [A friend can confirm that a node serves a file](friend-confirms-a-served-file.md) | `known_issue_friend_confirms_that_a_node_serves_a_file` |
| [A friend can sometimes name a user](friend-names-a-user.md) | `known_issue_friend_that_knows_the_entry_names_a_holder` |
| [A friend's record has the time of the last connection](friend-record-has-last-connection-time.md) | `known_issue_record_of_a_friend_has_the_time_of_its_last_connection` |
| [A restart on a full disk forgets the month's traffic](full-disk-forgets-traffic.md) | `known_issue_restart_on_a_full_disk_forgets_traffic` |
| [A download of a large batch gets no byte for 30 s](large-batch-waits-without-a-break.md) | `known_issue_large_batch_from_one_holder_stalls_without_a_break` |
| [A large batch wastes part of a slow downlink](large-batch-wastes-a-slow-downlink.md) | `known_issue_large_batch_on_a_slow_downlink_receives_over_1_25_times_its_bytes` |
| [Withdrawing 40,000 files exceeds the memory bound](large-withdrawal-exceeds-memory-bound.md) | `known_issue_large_withdrawal_exceeds_the_memory_bound` |
| [A holder on a line of 64 kbit/s delivers almost nothing](line-of-64-kbit-delivers-almost-nothing.md) | `known_issue_line_of_64_kbit_is_overloaded` |
| [A mirror never copies a file that only its own library has](mirror-never-copies-own-library.md) | `known_issue_mirror_lacks_a_listed_file_that_only_its_own_library_has` |
| [A joined MP3 file that was offered before an upgrade is withheld when it moves](moved-joined-mp3-is-withheld-after-upgrade.md) | `known_issue_copy_of_a_joined_mp3_needs_a_review_after_an_upgrade` |
| [The next edition unshares an edited episode](next-edition-unshares-an-edited-episode.md) | `known_issue_next_edition_unshares_an_edited_episode` |
| [A user without an online entry is cut off](no-entry-no-network.md) | `known_issue_user_without_an_online_entry_finds_nothing` |
| [A longer anthology with numbered names takes an episode](numbered-anthology-takes-episode-again.md) | `known_issue_numbered_anthology_with_other_names_takes_an_episode` |
| [A custodian of 0.2.0 halves the daily releases](old-custodian-halves-the-daily-releases.md) | `known_issue_custodian_that_counts_editions_halves_the_daily_releases` |
| [An old passphrase and an old copy open later data](old-passphrase-opens-later-data.md) | `known_issue_old_passphrase_and_old_copy_open_later_data` |
| [One member can crowd out others](one-member-crowds-out-others.md) | `known_issue_one_member_takes_most_of_a_holders_uplink` |
| [Many open searches exceed the memory bound](open-searches-exceed-memory-bound.md) | See the file |
| [After `deposit stop`, the original of an edited file cannot be withdrawn](original-cannot-be-withdrawn-after-a-stop.md) | `known_issue_original_that_is_edited_after_a_stop_cannot_be_withdrawn` |
| [Copying a shared file over a download unshares it](own-file-copied-over-a-download-is-unshared.md) | `known_issue_own_file_is_copied_over_a_download` |
| [A word that is searched every 4 s gets incomplete lists](page-queries-make-a-word-common.md) | See the file |
| [In a quiet network, a node that does not relay keeps a partitioned entry](partitioned-entry-stays-active.md) | `known_issue_partitioned_entry_stays_active_in_a_quiet_network` |
| [Checking a passphrase exceeds the bound on memory](passphrase-exceeds-memory-bound.md) | `known_issue_passphrase_exceeds_the_memory_bound` |
| [`deposit release` right after `catalog add` and `catalog remove` leaves the edition waiting](release-skips-an-edition-after-a-removal.md) | See the file |
| [`deposit release` skips a file that was just copied and deleted](release-skips-copied-file.md) | `known_issue_release_skips_a_file_that_was_just_copied_and_deleted` |
| [A file that appears just before a plain rename is overwritten](rename-race-without-noreplace.md) | `known_issue_plain_rename_replaces_a_file_that_appears_after_the_check` |
| [`share remove` of a renamed directory left its deleted files served](renamed-directory-keeps-missing-file-served.md) | `known_issue_removal_of_a_renamed_directory_skips_its_missing_file` |
| [A repeated jump of the clock pauses releases](repeated-clock-jump-pauses-releases.md) | `known_issue_clock_that_jumps_ahead_twice_pauses_releases` |
| [Adding a removed share again offers a retag of an unreviewed file](retag-is-offered-after-whole-share-is-added-again.md) | See the file |
| [In a busy network, a holder that returns is found late](returned-holder-is-found-late.md) | `known_issue_returned_holder_is_found_late_in_a_busy_network` |
| [Hits are lost across 16 relays or more](routes-overflow-below-18-relays.md) | `every_hit_crosses_15_relays` |
| [A file is offered while another machine copies it](share-is-added-during-a-remote-copy.md) | `known_issue_share_is_added_during_a_copy_from_another_machine` |
| [After a restore, `share remove` left deleted files served](share-remove-after-restore-keeps-missing-file-served.md) | `known_issue_removal_after_a_restore_skips_the_missing_files_of_its_directory` |
| [A holder misses searches while its entry's other friends are silent](silent-friend-of-an-entry-hides-a-holder.md) | `known_issue_holder_misses_a_search_while_its_entrys_other_friends_are_silent` |
| [A slow clock withholds a file that was deleted after its release](slow-clock-withholds-released-file.md) | `known_issue_slow_clock_withholds_a_file_that_was_deleted_after_its_release` |
| [A member can tell that files belong together](stranger-links-files.md) | `known_issue_stranger_learns_that_files_have_one_holder` |
| [A trashed subdirectory keeps a renamed collection from being followed](trashed-subdirectory-blocks-rename.md) | `known_issue_rename_is_not_followed_after_a_subdirectory_was_trashed` |
| [Sharing a directory that 0.2.0 withdrew offers its unreviewed files](unreviewed-file-withdrawn-before-upgrade-is-offered.md) | `known_issue_unreviewed_file_was_withdrawn_before_an_upgrade` |
| [The full peak and some platforms were never run](untested-load-and-platforms.md) | See the file |
| [The wipe deletes no download of a running, encrypted 0.2.0](wipe-beside-a-running-earlier-release.md) | `known_issue_wipe_beside_a_running_0_2_0_deletes_no_download` |
| [A wipe during the start of an encrypted node deletes no download](wipe-during-start-deletes-no-download.md) | `known_issue_wipe_during_the_start_of_an_encrypted_node_deletes_no_download` |
| [The wipe keeps a download of 0.2.0 that was touched before the upgrade](wipe-keeps-a-touched-download-of-0-2-0.md) | `known_issue_download_of_0_2_0_that_was_touched_before_the_upgrade_is_kept` |
| [The wipe keeps downloads that were restored without their times](wipe-keeps-restored-downloads.md) | `known_issue_wipe_keeps_a_download_that_was_restored_without_its_times` |
| [A source that has lost its keys is reported as a timeout](wiped-source-times-out.md) | `known_issue_source_that_has_lost_its_keys_reports_no_invalid_route` |
| [A node with a wrong clock finds nothing through an entry that has no other friend](wrong-clock-finds-nothing-through-leaf-entry.md) | `known_issue_wrong_clock_finds_nothing_through_a_leaf_entry` |

## Partly fixed

A test named `known_issue_…`, which the file gives, shows what remains.

| Bug | Test |
| --- | --- |
| [An anthology took an episode from its series](anthology-takes-an-episode-from-its-series.md) | `numbered_anthology_takes_no_episode_from_a_shorter_series` |
| [An anthology took an episode from a series that needed pages](anthology-takes-episode-from-paged-series.md) | `only_the_first_page_asks_again_for_the_files_of_holders_with_few_matches` |
| [Budgets omitted matches from complete lists](budgets-omit-matches-silently.md) | See the file |
| [A publisher's catalog released the name of a file that was withdrawn before its release](catalog-releases-name-of-withdrawn-file.md) | `catalog_that_names_a_file_withdrawn_before_its_release_is_withheld` |
| [A corrected clock removed absent downloads from the list](clock-correction-expires-absent-downloads.md) | `clock_correction_does_not_expire_a_download_on_an_absent_disk` |
| [A copy of a withdrawn Ogg or fragmented MP4 file with a gap was offered](damaged-copy-of-withdrawn-ogg-is-offered.md) | `known_issue_damaged_remux_of_a_withdrawn_ogg_file_is_offered` |
| [A download limit hid a node's files while most of it was unused](download-limit-starves-searches.md) | `unused_download_limit_goes_to_the_friend_that_sends_searches` |
| [Withdrawn files of an early edition stayed offered](early-withdrawn-files-stay-offered.md) | `withdrawals_from_the_first_edition_are_limited_by_the_size_of_the_whole_mirror` |
| [An edit of a withdrawn file is offered if it overwrites an offered file](edit-overwrites-an-offered-file.md) | `edit_of_a_withdrawn_file_needs_a_review_if_it_overwrites_an_offered_file` |
| [An edited copy of a withdrawn file was offered](edited-copy-of-a-withdrawn-file-is-offered.md) | `copy_of_a_withdrawn_file_needs_a_review_after_an_edit_outside_the_shares` |
| [An emptied custodian did not get a superseded catalog back](emptied-custodian-lacks-adopted-catalog.md) | `emptied_custodian_gets_a_superseded_catalog_from_before_a_lost_ledger` |
| [A route through a retired fallback timed out after a restart](fallback-route-times-out-after-a-restart.md) | `route_through_a_retired_fallback_works_after_that_has_restarted` |
| [Two friends could learn the addresses of the others](false-observed-address.md) | `known_issue_entry_that_is_the_only_friend_online_chooses_the_address_in_a_beacon` |
| [A full disk of deposits evicted the mirror's copies on another disk](full-deposit-disk-evicts-mirror-on-other-disk.md) | `full_deposit_disk_evicts_no_copy_from_another_disk` |
| [A stable link waited for a replaced edition](get-of-stable-link-waits-for-replaced-edition.md) | `stable_link_fetches_the_edition_that_was_signed_during_its_lookup` |
| [A holder missed searches while its entry changed](hits-lost-when-holders-entry-changes.md) | `repetition_reaches_a_holder_whose_active_entry_was_killed` |
| [An invite named the address behind a dropped VPN](invite-names-the-address-behind-a-dropped-vpn.md) | `test_invite_has_a_new_interface_only_once_it_carries_a_link` |
| [A start without both custodian files served the library](lost-custodian-files-serve-the-library.md) | `publisher_that_loses_both_custodian_files_serves_nothing` |
| [A start from the menu offers a set-up below an unmounted disk](menu-start-sets-up-below-unmounted-disk.md) | `start_refuses_a_set_up_below_a_listed_mount_point` |
| [The mirror followed a new catalog with the old quota](mirror-follows-a-catalog-with-the-old-quota.md) | `mirror.test.js` |
| [The library's model accepted either result for too long](model-accepts-either-result.md) | `library_and_downloads_agree_with_the_model` |
| [A moved collection keeps an absent path](moved-collection-keeps-absent-path.md) | `renamed_directory_with_a_thumbnail_cache_is_followed` |
| [`get --only DIRECTORY` skipped the rest of a directory](only-skips-the-rest-of-a-directory.md) | `selected_directory_that_has_one_member_gets_its_other_files` |
| [An original that replaced a download before the upgrade was deleted](original-that-replaced-a-download-before-the-upgrade-is-deleted.md) | `original_that_replaced_a_download_before_the_upgrade_is_named_and_kept` |
| [An outdated maintainer signed an old catalog](outdated-maintainer-signs-old-catalog.md) | `mirror_keeps_a_file_that_an_outdated_maintainer_omits_but_not_one_that_is_rolled_back` |
| [An own file that an earlier release had found was deleted](own-file-found-by-earlier-release-is-deleted.md) | `own_file_that_an_earlier_release_has_listed_as_found_is_kept` |
| [A restore in the page deleted friends' deposits and a newer publishing key](page-restore-deletes-deposits.md) | `known_issue_page_restore_before_the_passphrase_deletes_a_deposit` |
| [A tag that was read in part passed as clean](partly-parsed-tag-passes-as-clean.md) | `id3_tag_that_is_not_read_whole_needs_a_review` |
| [A past clock error stopped releases for 30 days](past-clock-error-stops-releases.md) | `clock_that_was_months_ahead_stops_no_later_release` |
| [A policed line moved to TCP that kept failing](policed-line-moves-to-failing-tcp.md) | `move_to_failing_tcp_is_reverted_and_tried_again_later` |
| [A server's private /32 hid its public IPv6 address](private-host-address-hides-public-ipv6.md) | `test_private_host_address_without_a_vpn_keeps_public_ipv6` |
| [Punctuation cut or extended a stable link's title](punctuation-cuts-or-extends-a-stable-link.md) | `decoded_punctuation_does_not_cut_a_title` |
| [A repeated `get --search` saved a series twice](repeated-get-search-saves-second-copies.md) | `fetching_all_results_again_saves_no_copy_under_the_directory_of_another_holder` |
| [A redaction that was renamed at once left the original served](replaced-and-renamed-file-keeps-original-served.md) | `known_issue_file_is_replaced_and_renamed_between_two_scans` |
| [After a restart, a partial download searched last](restart-queues-partial-download-last.md) | `partial_download_gets_three_locators_in_time_beside_thousands_without_a_chunk` |
| [A restarted mirror offered a withdrawn file again](restarted-mirror-offers-a-withdrawn-file.md) | `copy_that_the_disk_refused_to_hide_or_delete_is_not_offered_after_a_restart` |
| [A restore left a deleted file withheld](restore-withholds-a-deleted-file.md) | `deleted_file_whose_directory_was_hidden_without_the_disk_stays_released_after_a_restore` |
| [Editions lost until midnight after a restore](restored-files-repeat-serials.md) | `files_are_restored_in_place_on_the_day_of_later_editions` |
| [Deleting a download withheld the files that were retagged beside it](retag-beside-a-deleted-download-is-withheld.md) | `in_place_edit_stays_offered_beside_a_deleted_download_or_withdrawn_file` |
| [Sharing a directory again offered an unreviewed file that was retagged just before the withdrawal](retag-just-before-withdrawal-is-offered-after-reshare.md) | See the file |
| [A returning custodian released a withdrawn file](returning-custodian-releases-withdrawn-file.md) | `returning_custodian_learns_of_a_withdrawal_before_its_overdue_release` |
| [A returning deposit disk released a postponed file early](returning-disk-releases-postponed-file.md) | `returning_disk_releases_a_postponed_file_last_while_the_publisher_is_offline` |
| [A share lost its options if another directory took its path](rotated-share-publishes-hidden-names.md) | `share_keeps_its_options_if_it_returns_after_another_directory_took_its_path` |
| [Circuits broke when a better entry came online](route-dies-when-entry-comes-online.md) | `entry_that_comes_online_breaks_no_circuit_of_either_end` |
| [A list was complete although a holder had left, or its page was lost](search-complete-after-holder-swap.md) | `holder_of_other_files_does_not_confirm_for_one_that_left` |
| [A search whose query was lost was complete and empty](search-lost-at-entry-restart.md) | `search_that_waits_for_its_entry_finds_holders_that_reconnect_later` |
| [A seized key hid more by filling a mirror first](seized-key-fills-mirror-to-hide-more.md) | `revocation_or_successor_undoes_the_renames_of_legacy_copies` |
| [A short Unicode title is decoded as Russian](short-unicode-title-is-decoded-as-russian.md) | `quotation_marks_and_no_break_spaces_of_a_unicode_title_are_no_russian_letters` |
| [Downloads from a slow holder kept every circuit](slow-holder-blocks-fast-download.md) | `downloads_from_a_slow_holder_do_not_block_one_from_a_fast_holder` |
| [Searches miss files on slow lines](slow-lines-lose-results.md) | `saturated_holder_answers_the_second_search_of_a_fetch` |
| [A source with a full uplink exceeded the bound on memory](source-seals-too-far-ahead.md) | `source_with_a_full_uplink_seals_at_most_3_mib_ahead` |
| [A stable link's request moved to an older edition](stable-link-moves-to-an-older-edition.md) | `known_issue_request_without_a_rank_moves_to_an_older_edition` |
| [A stable link waited for a replaced edition beside a hash link](stable-link-waits-beside-a-hash-link.md) | `stable_link_takes_the_edition_that_a_hash_link_requests_and_both_keep_their_files` |
| [A download without capacity showed no reason for 25 s](starved-download-shows-no-reason.md) | `circuit_that_passes_only_keepalives_breaks_at_both_ends_within_15_s` |
| [`deposit status` showed nothing pending while an original was still due](status-hides-pending-withholding.md) | `known_issue_deleted_file_stays_waiting_during_long_hashing` |
| [Long tags split a series into several directories](tags-split-a-series.md) | `hit_cuts_tags_first_and_then_the_longer_of_name_and_directory` |
| [Unsaved serial numbers locked a node out](unsaved-dial-serials-lock-a-node-out.md) | `a_node_whose_dials_got_no_reply_connects_after_its_clock_went_back` |
| [An upgrade silently ended a collection whose title is a hidden directory name](upgrade-ends-a-titled-collection.md) | `upgrade_approves_a_title_only_if_its_directory_names_were_hidden_before` |
| [Thousands of downloads exceeded the bound on memory](waiting-downloads-exceed-memory-limit.md) | `ten_thousand_waiting_downloads_stay_within_the_memory_bound` |
| [The wipe after a restore left the downloads, with status 0](wipe-after-a-restore-leaves-downloads.md) | `wipe_after_an_import_deletes_or_counts_the_downloads_of_the_backup` |
| [The wipe reported success although a download could remain](wipe-exits-0-with-missing-downloads.md) | `wipe_counts_the_downloads_that_it_cannot_find` |
| [The wipe left files below a disk that was mounted later](wipe-leaves-files-below-a-later-mount.md) | `wipe_names_a_directory_that_had_files_before_its_first_mount` |
| [A catalog's withdrawal waited behind expired priorities](withdrawal-waits-behind-expired-priorities.md) | `withdrawal_has_precedence_on_a_mirror_that_no_longer_takes_the_shard` |
| [A withdrawn directory's copy in a public one offered its new files](withdrawn-directory-is-copied-into-a-public-one.md) | `new_file_needs_a_review_if_it_is_copied_with_a_withdrawn_directory_into_a_public_one` |
| [A withdrawn directory that was moved out at once got no sketches](withdrawn-directory-moved-out-gets-no-sketches.md) | `removal_stores_the_sketches_of_a_directory_before_it_replies` |
| [A withdrawn original was offered over its accepted redaction](withdrawn-original-is-offered-over-its-accepted-redaction.md) | `retagged_original_needs_a_review_if_it_overwrites_its_accepted_redaction` |

## Fixed

| Bug | Test |
| --- | --- |
| [A raw AAC file was read about 40 times for its duration](aac-file-is-read-forty-times.md) | `aac_file_is_read_a_bounded_number_of_times` |
| [A large batch of absent files was reported late](absent-batch-is-reported-late.md) | `absent_batch_is_reported_in_time_beside_other_downloads` |
| [An unplugged disk deleted the offered edition](absent-disk-deletes-the-offered-edition.md) | `directories_open_whole` |
| [A late-mounted disk split the backlog](absent-disk-splits-the-backlog.md) | `backlog_waits_for_a_disk_that_is_unplugged_during_its_transfer` |
| [A mirror erased a listed file after its disk was absent](absent-disk-unlists-retained-shard.md) | `absent_disk_unlists_no_file_of_a_retained_shard` |
| [`start` created an absent mount point](absent-mount-point-is-created.md) | `start_refuses_a_set_up_below_a_listed_mount_point` |
| [Accepting took the first of two codes](accept-takes-the-first-of-two-codes.md) | `a_text_with_two_different_codes_is_refused` |
| [A change of address sent no beacon](address-change-sends-no-beacon.md) | `test_link_that_is_lost_after_an_own_move_gets_a_beacon` |
| [An adopted edition was released without its episodes](adopted-edition-does-not-wait-for-members.md) | `adopted_edition_waits_for_a_member_that_does_not_fit` |
| [Delete with all copies deleted an edit](all-copies-deletes-file-with-other-content.md) | `deleting_all_copies_keeps_and_names_one_that_was_edited` |
| [Delete missed a copy that was not indexed yet](all-copies-misses-unindexed-copy.md) | `deletion_finds_a_copy_that_no_scan_has_hashed` |
| [`download delete --all-copies` skipped the custodian's copy of a deleted original](all-copies-skips-missing-deposited-file.md) | See the file |
| [Delete with all copies left an absent own file shared](all-copies-skips-own-file-on-absent-disk.md) | `deleting_all_copies_withdraws_an_own_file_that_is_absent` |
| [A damaged file kept its signed name](altered-file-keeps-signed-name.md) | `damaged_episode_gives_up_the_signed_name` |
| [The header of an APE tag was read as an ID3v1 tag](ape-header-is-read-as-id3v1.md) | `header_of_an_ape_tag_is_not_read_as_id3v1` |
| [An APEv2 tag withheld an accepted cut](ape-tag-withholds-accepted-cut.md) | `audio_range_excludes_an_ape_tag_and_its_header` |
| [The API ignored a mistyped field](api-ignores-a-mistyped-field.md) | `unknown_field_of_a_request_is_refused` |
| [A backup hid the loss of the proxy](backup-drops-lost-proxy-guard.md) | `neither_a_backup_nor_a_restore_hides_a_lost_proxy` |
| [A backup lacked the custodian after the loss of one file](backup-ignores-second-custodian-file.md) | `backup_has_the_custodian_that_a_start_would_restore` |
| [A batch reported the files of an online holder as not found](batch-reports-online-holder-as-not-found.md) | `batch_that_lost_locators_completes_within_30_s_of_its_holders_return` |
| [After a break, a download waited behind every queued one](broken-download-is-queued-last.md) | `download_beside_queued_ones_resumes_after_a_restart_of_its_holder_or_relay` |
| [A relay that fell behind exceeded the bound on memory](busy-relay-exceeds-memory-bound.md) | `bulk_messages_whose_packets_are_all_missing_take_no_buffer` |
| [CAF and RF64 files passed as clean MPEG audio](caf-and-rf64-pass-as-clean-mpeg.md) | `mpeg_frames_in_another_format_do_not_make_it_checked` |
| [A deposit kept a catalog's edition that a removal had just replaced](catalog-edition-gets-the-removal-count-of-its-successor.md) | See the file |
| [`catalog restore` undid the edition that waited at the custodian](catalog-restore-ignores-waiting-edition.md) | `restored_maintainer_continues_from_the_edition_that_waits_at_its_custodian` |
| [A change of custodian dropped the offered edition](change-of-custodian-drops-offered-edition.md) | `offered_edition_outlasts_an_absent_disk_an_empty_custodian_and_a_change_of_custodian` |
| [A changed title ended the stable link](changed-title-ends-stable-link.md) | `signed_collection_gets_another_title_only_after_its_removal` |
| [The checker excused false breaks, and no test applied its timed rules](checker-excuses-false-breaks.md) | `earlier_wipe_explains_only_a_timeout_on_an_older_route_to_that_source` |
| [Files with only a title and artists were withheld](clean-tags-are-withheld-as-hidden-names.md) | `lossy_id3v1_copy_of_the_artist_is_not_flagged` |
| [Correcting a clock released embargoed files](clock-correction-releases-embargoed-files.md) | `correction_of_a_clock_that_was_behind_releases_nothing` |
| [Closing a dialog promoted a fallback entry](closed-dialog-promotes-a-fallback-entry.md) | `tests/browser/entries.test.js` |
| [A closed tab left the download of a replaced edition waiting](closed-tab-leaves-replaced-edition-waiting.md) | `request_for_a_replaced_edition_is_moved_after_a_restart` |
| [`collection create` left out a download with status 0](collection-create-omits-downloads-with-status-0.md) | `nightly_command_fails_if_the_episode_is_a_download` |
| [The wipe did not find a collection that was moved down and back](collection-moved-back-is-lost-to-the-wipe.md) | `directory_that_was_moved_down_and_back_is_found` |
| [A collection named a file that was renamed, edited and withdrawn](collection-names-a-renamed-edited-and-withdrawn-file.md) | `withdrawing_a_renamed_and_edited_file_makes_its_collection_outdated` |
| [`collection create` missed withheld files beyond the first 2,000](collection-omits-silently-beyond-2000-withheld-files.md) | `collection_create_reports_a_withheld_file_beyond_the_list_of_omissions` |
| [`collection remove` left the released edition of a renamed directory](collection-remove-after-rename-leaves-edition.md) | `removal_of_a_collection_deletes_the_edition_from_before_a_rename` |
| [A collection could test what was just searched for](collection-tests-recent-searches.md) | `collection_does_not_show_which_of_its_files_a_search_has_found` |
| [A collection's title kept hidden directory names](collection-title-keeps-hidden-directory-names.md) | `collection_is_outdated_while_its_title_has_hidden_directory_names` |
| [A command skipped the quiet period for its whole share](command-skips-quiet-period-of-whole-share.md) | `collection_spares_only_the_files_in_its_directory_the_quiet_period` |
| [A common limit on results cut concurrent searches short](common-limit-truncates-searches.md) | `concurrent_long_searches_do_not_truncate_each_other` |
| [A crash repeated the moves of a completed edition](completed-edition-repeats-moves.md) | `edition_completes_only_when_its_moves_are_stored` |
| [A continuation took over another client's search](concurrent-search-makes-get-search-omit-files.md) | `continuation_takes_no_search_from_another_client` |
| [A confirmed friendship expired with its invite](confirmed-friendship-expires-with-the-invite.md) | `redeemed_invite_connects_after_its_expiry` |
| [A confirmed setting lost to an earlier edit of the file](confirmed-setting-is-not-saved-after-an-edit.md) | `confirmed_setting_replaces_an_edit_of_the_file` |
| [A download behind a congested relay was reported as not found](congested-download-is-not-found-after-a-restart.md) | `congested_route_is_reported_as_missing_only_after_three_locators` |
| [`search --more` printed an earlier page again](continuation-repeats-changed-results.md) | `continuation_repeats_no_result_whose_directory_has_changed` |
| [A converted cover and the tags of a joined part were not flagged](converted-cover-and-joined-tags-are-not-flagged.md) | `joined_recording_with_its_own_tags_is_unchecked` |
| [A converted title of short Russian words was garbled](converted-short-russian-title-is-garbled.md) | `converted_title_of_short_russian_words_is_decoded` |
| [A copy of an identity with a fast clock locked the original out](copied-identity-with-a-fast-clock-is-not-noticed.md) | `a_copy_with_any_fast_clock_does_not_lock_the_original_out` |
| [Copies of popular episodes displaced rare ones](copies-displace-rare-episodes.md) | `copies_of_popular_episodes_displace_no_rare_one_at_a_slow_relay` |
| [Copies of retagged downloads were offered](copies-of-retagged-downloads-are-offered.md) | `copy_of_a_retagged_download_is_left_out_if_it_is_indexed_first` |
| [A copy below the mount point kept its former name](copy-below-the-mount-point-misses-a-rename.md) | `copy_that_is_only_below_the_mount_point_gets_its_rename` |
| [A fault of the disk changed the generations of a mirror's copies](copy-changes-its-generation.md) | `absent_disk_lets_a_seized_key_rename_no_more` |
| [A withdrawn copy that was edited in its quiet period was offered](copy-edited-in-the-share-is-offered.md) | `withdrawn_copy_stays_withheld_through_edits_in_its_quiet_period` |
| [A copy in another share dropped the earlier waiting editions](copy-in-another-share-drops-earlier-waiting-editions.md) | `copy_in_another_share_drops_no_earlier_waiting_edition` |
| [The correction of a duplicated episode was skipped](correction-of-duplicate-is-skipped.md) | `correction_of_a_duplicated_episode_is_fetched` |
| [A copy below the mount point of `deposits/` outlived its withdrawal](covered-deposit-copy-outlives-withdrawal.md) | `copy_below_the_mount_point_gets_its_withdrawal` |
| [A crash right after a release withheld released files that were then deleted](crash-after-release-withholds-released-files.md) | `crash_right_after_a_requested_release_withholds_no_released_file` |
| [A crash just after a request fetched a deleted file again](crash-after-request-fetches-deleted-file.md) | `crash_after_a_request_fetches_no_deleted_file_again` |
| [The current edition named a file that `deposit withdraw` had deleted](current-edition-names-withdrawn-missing-file.md) | `current_edition_that_names_a_withdrawn_missing_file_is_withheld_until_that_returns` |
| [A change of custodian after a restore deleted the released edition](custodian-change-loses-adopted-edition.md) | `emptied_custodian_gets_a_released_edition_from_before_a_restore` |
| [A custodian kept a file that was withdrawn directly after a rename](custodian-keeps-a-renamed-and-withdrawn-file.md) | `withdrawal_directly_after_a_rename_deletes_only_unchanged_content` |
| [A cut during a lookup verified a revoked edition](cut-during-lookup-verifies-revoked-edition.md) | `interrupted_lookup_starts_no_download` |
| [An ID3v1 title that was cut inside a character withheld its file](cut-id3v1-title-is-flagged.md) | `id3v1_title_that_is_cut_at_any_byte_of_utf_8_is_not_flagged` |
| [A hit's cut removed the word that had matched](cut-tag-loses-the-matched-word.md) | `cut_tag_keeps_the_matched_words` |
| [A damaged link beside a valid one was skipped](damaged-link-beside-a-valid-one-is-skipped.md) | `damaged_link_beside_a_valid_one_is_refused` |
| [A damaged list kept the wipe from deleting any download](damaged-list-stops-the-wipe.md) | `wipe_deletes_or_names_the_downloads_that_the_intact_document_has` |
| [A damaged lock file, or a lost identity file, let `init` delete everything](damaged-lock-file-destroys-identity.md) | `damaged_lock_file_is_no_wipe` |
| [A mirror did not fetch a damaged copy again](damaged-mirror-copy-is-not-fetched-again.md) | `damaged_copy_is_missing_at_once_and_is_fetched_again` |
| [A data directory that moved at the upgrade lost its downloads](data-directory-moved-at-the-upgrade-loses-its-downloads.md) | `list_without_a_data_directory_is_relocated` |
| [Delete destroyed files that its dialog listed as staying](delete-dialog-omits-hidden-files.md) | `deletion_plan_has_hidden_members_and_forces_only_what_it_has_shown` |
| [Delete with all copies deleted the user's own original](delete-removes-own-original.md) | `file_that_a_request_has_found_at_its_destination_is_never_deleted` |
| [A collection stayed listed after its directory was deleted](deleted-collection-directory-keeps-title.md) | `directory_that_is_deleted_after_its_files_ends_the_retention` |
| [A deleted collection returned through an earlier request](deleted-collection-returns-through-a-replaced-request.md) | `deleted_collection_does_not_return_through_an_earlier_request` |
| [A deleted collection sometimes stayed listed](deleted-collection-stays-listed.md) | `collection_goes_although_the_library_has_seen_its_files_being_deleted` |
| [A deleted deposit was reported as never agreed](deleted-deposit-is-reported-as-never-agreed.md) | `publisher_never_serves_whatever_its_custodian_does` |
| [A deleted directory still declined its episodes](deleted-directory-declines-episodes.md) | `deleted_directory_is_fetched_again` |
| [A deleted download directory blocked an edition](deleted-download-directory-blocks-edition.md) | `deleted_download_directory_blocks_no_edition` |
| [A deleted download directory failed the next edition](deleted-download-directory-fails-the-next-edition.md) | `next_edition_fetches_the_episodes_of_a_deleted_download_directory` |
| [A deleted download left its marks after a copy was shared](deleted-download-leaves-its-sketch-after-an-approved-copy.md) | `deletion_erases_the_marks_of_a_download_whose_copy_was_approved` |
| [A deleted download stayed named as a missing share](deleted-download-stays-named-as-a-share.md) | `deleting_a_moved_download_erases_the_share_of_its_former_path` |
| [A deleted download withheld an older file of the same name](deleted-download-withholds-a-namesake.md) | `older_file_with_the_name_of_a_deleted_download_is_offered` |
| [Deleting the last episode made the next edition fetch all](deleted-episodes-are-fetched-again.md) | `episodes_that_were_all_deleted_do_not_return_until_the_collection_is_deleted` |
| [A deleted file on a renumbered disk was never purged](deleted-file-on-renumbered-disk-is-never-purged.md) | `deleted_file_is_purged_under_another_device_number` |
| [A deleted share blocked the backlog](deleted-share-blocks-the-backlog.md) | `deleted_share_does_not_block_the_backlog` |
| [A share of a deleted directory offered a stranger's collection](deleted-share-offers-strangers-collection.md) | `share_of_a_deleted_directory_offers_no_collection_that_takes_its_name` |
| [A deleted single-file share was released](deleted-single-file-share-is-released.md) | `waiting_file_is_withheld_if_its_whole_share_is_deleted` |
| [Deleting a download released its unreviewed edit](deleting-a-download-releases-its-unreviewed-edit.md) | `unreviewed_edit_stays_so_after_its_download_is_deleted` |
| [Deleting a retracted entry deleted a current episode](deleting-retracted-entry-deletes-other-episode.md) | `deleting_retracted_entries_keeps_the_episodes_that_took_their_names` |
| [Deleting a download released an edit of it that was not read yet](deletion-releases-an-unread-edit-of-a-download.md) | `deletion_erases_the_marks_of_a_download_after_an_unrelated_file_is_read` |
| [A deposit disk that returned after 30 days served withdrawn files](deposit-disk-returns-after-30-days.md) | `withdrawals_reach_both_directories_after_the_disk_was_absent_for_over_30_days` |
| [The deposit model was slow, and test processes could share a port](deposit-model-is-slow-and-ports-clash.md) | `independent_allocators_share_no_port` |
| [Files that were shared after `deposit release` skipped the schedule](deposit-release-includes-files-added-later.md) | `release_on_request_includes_no_file_that_is_added_during_its_transfer` |
| [`deposit request` withheld a public edition](deposit-request-withholds-a-public-edition.md) | `edition_that_was_public_before_the_request_is_released_despite_a_rename_or_a_deletion` |
| [`deposit stop` deleted an only copy that no scan had missed yet](deposit-stop-before-scan-deletes-only-copy.md) | `stop_right_after_a_deletion_deletes_no_only_copy` |
| [`deposit stop` published a withheld catalog](deposit-stop-publishes-withheld-catalog.md) | `stop_is_refused_while_a_catalog_is_withheld` |
| [`deposit stop` published a withheld edition](deposit-stop-publishes-withheld-edition.md) | See the file |
| [`deposit withdraw` succeeded on a full disk, and a restart undid it](deposit-withdraw-on-full-disk-is-lost.md) | `command_that_cannot_be_saved_fails` |
| [A depositor renamed another's file](depositor-renames-file-of-another.md) | `later_depositor_does_not_rename_a_file_at_a_common_custodian` |
| [A depositor's mirror served her own recording](depositor-with-mirror-serves-its-own-recording.md) | `mirror_of_a_depositor_offers_neither_her_recording_nor_a_gap_that_names_it` |
| [Dials exceeded the upload limit](dials-exceed-the-upload-limit.md) | `handshakes_keep_the_upload_limit_and_leave_room_for_searches` |
| [A displaced episode kept its numbered name](displaced-episode-keeps-its-numbered-name.md) | `all_displaced_episodes_get_their_signed_names` |
| [The documents contradicted each other](documents-contradict-each-other.md) | See the file |
| [`download delete` deleted the custodian's copy without `--all-copies`](download-delete-destroys-deposited-copy.md) | `deletion_of_a_shared_download_leaves_its_deposited_copy` |
| [Delete started to offer a file](download-delete-starts-offering-the-file.md) | `deleting_the_entry_of_a_found_file_starts_no_offer` |
| [An edit that kept a backup was offered](download-edited-with-backup-is-offered.md) | `edit_that_keeps_a_backup_is_neither_offered_nor_deleted` |
| [`download list WORD` missed the name that it lists](download-filter-misses-saved-name.md) | `list_is_filtered_by_the_name_under_which_a_download_was_saved` |
| [A path that is not Unicode broke the list of downloads](download-moved-to-non-utf8-path-breaks-list.md) | `download_at_a_path_that_is_not_unicode_is_listed_stored_and_deleted` |
| [A download completed below the mount point of an absent disk](download-saved-below-unmounted-disk.md) | `download_is_not_saved_below_an_unmounted_disk` |
| [A download stalled for up to 32 s after its link had moved to TCP](download-stalls-after-the-move-to-tcp.md) | `move_to_tcp_restores_the_uplink_that_the_policer_has_cut` |
| [Delete and the wipe left episodes behind a symbolic link](downloads-behind-a-symbolic-link-count-as-own.md) | `episodes_behind_a_symbolic_link_stay_downloads` |
| [Downloads resumed late after a relay's reboot](downloads-resume-late-after-a-relay-reboot.md) | `downloads_move_within_10_s_of_a_relays_return_after_100_s` |
| [`catalog restore --drop-missing` made mirrors delete copies that no command named](drop-missing-deletes-copies-of-offline-mirror.md) | `restore_without_the_shard_of_an_offline_mirror_hides_only_withdrawn_files` |
| [A dropped path of a waiting request failed another `get`](dropped-path-fails-another-get.md) | `unknown_path_fails_only_the_get_that_has_selected_it` |
| [A friend was online before its address was stored](early-backup-lacks-the-address.md) | `inviter_has_stored_the_address_of_a_friend_that_it_reports_online` |
| [An edit after a restore left the old version served](edit-after-restore-keeps-old-version-served.md) | `changes_between_a_restore_and_the_list_apply` |
| [An edit after an undone withdrawal made a collection outdated](edit-after-undone-withdrawal-ends-collection.md) | `editing_a_file_whose_withdrawal_was_undone_leaves_its_collection_offered` |
| [An edit between a restore and the new share left the old version served](edit-before-resharing-keeps-old-version-served.md) | `edit_before_the_library_is_shared_again_withholds_the_old_version` |
| [Any edit deleted the custodian's version](edit-deletes-deposited-version.md) | `each_kind_of_edit_hides_the_old_version_which_can_be_recovered_or_withdrawn` |
| [Sharing a withdrawn directory again offered an edit of a file that stayed withdrawn](edit-is-offered-in-a-directory-that-is-shared-again.md) | See the file |
| [An edit that was moved back counted as the intact episode](edit-moved-back-is-listed-as-intact-episode.md) | `edit_that_is_moved_back_over_its_episode_counts_as_altered` |
| [The old version stayed served if the new one was not offered](edit-that-adds-a-comment-keeps-old-version-served.md) | `each_kind_of_edit_hides_the_old_version_which_can_be_recovered_or_withdrawn` |
| [The old version stayed served if its path was not UTF-8](edited-file-with-8-bit-name-keeps-old-version-served.md) | `each_kind_of_edit_hides_the_old_version_which_can_be_recovered_or_withdrawn` |
| [An edition discarded the name of a retagged episode](edition-discards-the-names-of-retagged-episodes.md) | `next_edition_keeps_retagged_and_renamed_episodes` |
| [An edition took the user's name from an edit](edition-renames-users-renamed-edit.md) | `edit_keeps_the_name_that_the_user_gave_it` |
| [An edition took an episode out of the user's library](edition-takes-episode-out-of-own-library.md) | `edition_moves_no_episode_that_the_user_has_taken_out_of_the_directory` |
| [An edition that replaced every file ended the sharing of its collection](edition-that-replaces-every-file-ends-sharing.md) | `edition_that_replaces_every_file_is_offered` |
| [An empty restrictions.vesna passed the export and the wipe](empty-restrictions-pass-backup-and-wipe.md) | `lost_records_fail_the_export_and_the_wipe` |
| [An encoded or wrapped damaged link was skipped](encoded-or-wrapped-link-is-skipped.md) | `encoded_wrapped_or_shortened_link_beside_a_valid_one_is_refused` |
| [Ending one deposit destroyed the key of the others](ending-one-deposit-destroys-key-of-others.md) | `deposit_outlasts_its_absent_disk` |
| [An edit that kept a backup kept its signed name](episode-edited-with-backup-keeps-signed-name.md) | `episode_that_was_edited_with_a_backup_gives_up_the_signed_name` |
| [Excluding a symbolic link withdrew its target, with status 0](excluded-symbolic-link-withdraws-its-target.md) | `withdrawal_of_a_symbolic_link_withholds_and_names_its_target` |
| [An exclusion in another letter case was ignored](exclusion-in-other-letter-case-is-ignored.md) | `exclusion_in_another_letter_case_applies` |
| [After a remount of exFAT, Delete removed another download](exfat-remount-deletes-another-download.md) | `delete_follows_downloads_that_take_the_names_of_others` |
| [After a remount, files of one size and time swapped their contents](exfat-remount-swaps-names.md) | `remount_swaps_no_names` |
| [After a remount, another file was taken for a withdrawn one](exfat-remount-withdraws-another-file.md) | `remount_withdraws_no_other_file` |
| [An expired invite worked again after the clock went back](expired-invite-works-after-the-clock-goes-back.md) | `test_expired_invite_stays_void_whatever_the_clock_says` |
| [A disk that returned after 30 days served a withdrawn file](expired-substitute-misses-a-withdrawal.md) | `disk_that_returns_after_30_days_withholds_a_withdrawn_file_that_had_not_fitted` |
| [An exported backup or key was absent after a power loss](exported-backup-lost-at-power-loss.md) | `exported_files_survive_a_power_loss` |
| [A failed export let a redirect erase the only key](failed-key-export-lets-redirect-erase-the-key.md) | `redirect_erases_no_key_whose_export_has_failed` |
| [A failed lookup counted as a check of a listing](failed-lookup-verifies-a-listing.md) | `failed_lookup_verifies_no_listing_and_refreshes_no_follow` |
| [A file that moved to another disk was deleted and waited for a release again](file-moved-to-another-share-is-deleted-and-sent-again.md) | `each_kind_of_edit_hides_the_old_version_which_can_be_recovered_or_withdrawn` |
| [The first scan after an upgrade offered an edited download](first-scan-after-an-upgrade-offers-an-edited-download.md) | `download_without_a_sketch_is_read_before_a_new_file_is_offered` |
| [A full disk hid a revocation from a follower](follower-misses-revocation-on-full-disk.md) | `follower_applies_a_revocation_that_it_cannot_store_and_stores_it_later` |
| [A former custodian deleted a file that the publisher had lost after the command](former-custodian-deletes-a-file-lost-after-the-command.md) | `file_that_is_lost_after_the_command_can_be_recovered_from_the_former_custodian` |
| [Without a ledger, a former custodian did not delete files that had returned](former-deposit-is-not-reviewed-without-a-ledger.md) | See the file |
| [A second request for a found file answered `not_found`](found-file-is-not-copied-before-it-is-hashed.md) | `file_that_is_at_the_destination_after_a_restart_completes_the_download` |
| [`friend restore` hung a script, and then skipped its question behind `runuser`](friend-restore-hangs-a-script.md) | `restored_friend_is_an_entry_again_only_if_the_user_agrees` |
| [A full deposit released an edition before its episodes](full-deposit-releases-edition-before-its-episodes.md) | `edition_waits_for_a_member_that_does_not_fit` |
| [A full destination blocked the same file elsewhere](full-destination-blocks-other-destination.md) | `full_destination_blocks_no_other` |
| [A full disk caused a second batch](full-disk-at-release-time-releases-second-batch.md) | `unsaved_release_time_causes_no_second_batch` |
| [A full disk stranded a download from the own mirror](full-disk-strands-download-from-own-mirror.md) | `import_from_a_deposit_waits_for_space` |
| [A mirror of the planned size dropped listed files](full-size-mirror-drops-listed-files.md) | `mirror_of_the_planned_size_offers_every_copy_after_the_catalog_has_outgrown_it` |
| [`get` printed a directory that did not exist](get-exits-0-for-deleted-collection.md) | `deleted_directory_is_fetched_again` |
| [`get` took another request's completion for its own](get-exits-0-on-stale-completion-event.md) | `get_waits_for_its_own_file_when_another_get_ends_during_its_lookup` |
| [`get` exited with 0 without its episode](get-exits-0-without-its-episode-after-a-successor.md) | `running_file_that_the_next_edition_renames_stays_requested` |
| [`get -` fetched only the first hash of a line](get-from-stdin-omits-hashes.md) | `every_hash_of_a_message_or_a_list_is_an_item` |
| [`get` never ended while the only entry kept restarting](get-never-ends-while-the-only-entry-restarts.md) | `entry_that_restarts_every_few_seconds_postpones_not_found_for_a_bounded_time` |
| [`get --only` failed although it had saved its file](get-only-fails-after-cancel.md) | `selection_succeeds_while_another_file_is_waiting_paused_or_cancelled` |
| [A stable link printed a directory that was moved](get-prints-an-absent-directory.md) | `stable_link_restores_a_directory_that_was_not_followed` |
| [`get` printed a directory that a retraction had removed](get-prints-directory-that-retraction-removed.md) | `wipe_leaves_no_title_after_the_retracted_files_were_deleted_by_hand` |
| [`get --search` gave false reasons for an unconfirmed list](get-search-omits-a-busy-holder-from-its-reasons.md) | See the file |
| [`get --search` left out a match silently](get-search-omits-files-with-cut-text.md) | `get_fails_if_it_leaves_out_a_result_whose_text_was_cut` |
| [`get` accepted an episode that it knew to be damaged](get-stable-link-accepts-damaged-episode.md) | `damaged_episode_gives_up_the_signed_name` |
| [`get --wait` gave up on a stable link](get-wait-gives-up-on-stable-link.md) | `get_waits_for_the_holder_of_a_stable_link` |
| [A hard link to a withdrawn file could not be shared](hard-link-of-a-withdrawn-file-cannot-be-shared.md) | `hard_link_to_a_withdrawn_file_can_be_shared` |
| [A hash link completed with another edition](hash-link-completes-with-another-edition.md) | `request_that_a_hash_link_shares_keeps_its_hash` |
| [A cut at the start of a large withdrawn recording was offered](head-cut-of-a-withdrawn-recording-above-256-mib-is-offered.md) | `audio_beyond_256_mib_is_sketched` |
| [The word `Vesna:` before a list of hashes hid all but the first](heading-hides-bare-hashes.md) | `heading_that_ends_with_the_scheme_hides_no_bare_hash` |
| [A missing file kept directory names that its share had hidden](hidden-directory-name-stays-at-custodian.md) | `missing_file_loses_the_directory_names_that_its_share_hides` |
| [A waiting collection released hidden directory names](hidden-directory-names-are-released.md) | `hiding_directory_names_withholds_a_waiting_collection_that_has_them` |
| [Hiding directory names deleted the released edition](hidden-names-delete-the-released-edition.md) | `collection_with_a_hidden_name_is_kept_and_stays_withheld_after_a_rename` |
| [Friends' host names reached DNS when they must not](host-names-reach-dns.md) | `tcp_port_is_closed_until_a_mode_opens_it` |
| [An ID3v1 tag behind another format was not flagged](id3v1-behind-other-formats-is-not-flagged.md) | `id3v1_name_is_flagged_in_every_format_and_letter_case` |
| [A relay kept the time of a link's last hit](idle-link-keeps-hit-budget.md) | `idle_link_keeps_no_rate_or_time_of_its_hits` |
| [A user's file named `*.vesna` in a data directory was deleted](import-deletes-the-backup-file.md) | `files_of_the_user_in_a_data_directory_are_never_deleted` |
| [A port alone dropped the listen address](import-with-port-drops-listen-address.md) | `port_alone_keeps_the_address_to_which_a_node_is_confined` |
| [A restore turned IPv6 on](import-with-port-enables-ipv6.md) | `port_alone_does_not_enable_ipv6` |
| [Inferred paths of missing files erased their directory names, or withheld them](inferred-origins-change-other-files.md) | `move_of_one_file_keeps_the_descriptions_in_its_deleted_directory` |
| [Invites missed the interface of a short or early link](interfaces-of-links-were-sampled-too-rarely.md) | `test_short_link_through_a_vpn_keeps_the_hidden_interface_out` |
| [An interrupted `deposit recover` left a hidden copy that the wipe missed](interrupted-recover-leaves-hidden-plaintext.md) | See the file |
| [An interrupted wipe lost its list of downloads](interrupted-wipe-loses-its-list.md) | `wipe_outlasts_one_interruption_and_its_terminal` |
| [An invite after a VPN's start named the observed home address](invite-after-vpn-start-names-the-observed-address.md) | `test_report_from_outside_the_vpn_is_not_published` |
| [An invite named the home address behind a VPN](invite-names-the-home-address-behind-a-vpn.md) | `test_port_mapping_is_not_published_once_a_vpn_has_the_default_route` |
| [`friend invite` said that it named an empty address](invite-notice-names-empty-address.md) | `invite_behind_a_proxy_says_that_it_names_no_address` |
| [An invite survived a step of the clock at a restart](invite-survives-clock-step-at-restart.md) | `test_invite_expires_when_the_clock_goes_back_across_a_kill` |
| [An invite had no address once the default route was gone](invite-without-default-route-has-no-address.md) | `test_invite_after_the_loss_of_the_default_route_is_private_or_refused` |
| [IPsec on an IPv6-only line published the real address](ipsec-on-an-ipv6-line-publishes-the-real-address.md) | `test_vpn_address_on_an_ipv6_only_interface_hides_its_others` |
| [A kill after a change of custodian took back every release](kill-after-change-of-custodian-unreleases-archive.md) | `crash_between_the_choice_and_the_ledger_keeps_what_was_released` |
| [A kill just before the rename lost a download](kill-before-rename-loses-download.md) | `kills_between_a_record_and_its_rename_lose_no_file` |
| [Some pictures in WMA and Ogg were not flagged](large-picture-is-not-flagged.md) | `comments_locations_encoders_and_pictures_are_flagged` |
| [A larger quota released waiting files at once](larger-quota-releases-waiting-files.md) | `larger_quota_releases_no_waiting_file_on_arrival` |
| [A custodian's disk that was mounted late served the old version of an edited file](late-deposit-disk-serves-edited-version.md) | `disk_that_is_mounted_late_does_not_keep_an_old_version_served` |
| [Copies on a disk that was mounted late were ignored](late-mounted-mirror-ignores-its-copies.md) | `copies_of_a_disk_that_is_mounted_late_replace_those_below_the_mount_point` |
| [A later `--only` narrowed a waiting `get`](later-only-narrows-running-get.md) | `later_selection_adds_to_one_that_is_waiting` |
| [A line break cut a stable link's title](line-break-cuts-stable-link.md) | See the file |
| [A link's name was cut, or joined with the next word](link-name-is-cut-or-joined.md) | `name_is_neither_cut_nor_extended` |
| [Lock left the terminal open](lock-leaves-the-terminal-open.md) | `lock_refuses_commands_until_the_passphrase_is_entered` |
| [A locked node opened once its passphrase files were moved away](lock-opens-without-the-passphrase.md) | `lock_does_not_open_with_other_passphrase_files` |
| [The login entry could be in the wrong directory, or empty](login-entry-ignores-xdg-config-home.md) | `login_entry_is_in_the_desktops_directory_and_is_never_truncated` |
| [A login began a new set-up below an unmounted disk](login-sets-up-below-unmounted-disk.md) | `login_waits_for_the_disk_of_the_data_directory` |
| [A long list exceeded the limit on a request](long-list-exceeds-the-body-limit.md) | `routes_accept_long_lists` |
| [A configuration without the quota destroyed the mirror](lost-configuration-destroys-mirror-copies.md) | `configuration_without_a_quota_starts_no_node_and_deletes_no_copy` |
| [A lost ledger forgot a pending withdrawal](lost-ledger-forgets-pending-withdrawal.md) | `pending_withdrawal_survives_a_lost_ledger_and_a_backup_after_a_stop` |
| [Starting without the list deleted the partial downloads](lost-list-deletes-partial-downloads.md) | `partial_downloads_outlast_the_loss_of_their_list` |
| [A mirror that lost its state deleted listed copies, and took an old edition for a file](lost-mirror-state-unlists-listed-copies.md) | `lost_state_erases_no_file_of_a_shard_that_has_changed` |
| [A lost list of shares deleted the whole deposit](lost-share-list-deletes-the-whole-deposit.md) | `lost_documents_of_the_library_delete_nothing` |
| [The port mapping of a listen address outlived a VPN's start](mapping-with-listen-address-outlives-vpn-start.md) | `test_port_mapping_of_a_listen_address_is_not_published_behind_a_vpn` |
| [The mirror's card was wrong after a lower quota, and ignored an emptied link](mirror-card-is-stale-after-lower-quota.md) | `lower_quota_hides_nothing_that_fits` |
| [A mirror's copies did not give way to a large deposited file](mirror-copies-do-not-give-way-to-large-deposited-file.md) | `mirror_gives_way_to_a_large_deposited_file` |
| [A mirror did not repeat a change that its disk had refused](mirror-does-not-repeat-failed-change.md) | `crates/vesna-proto/src/endpoint/mirror/tests/disk_faults.rs` |
| [A mirror hid the only edition of a collection](mirror-hides-its-only-edition.md) | `unlisted_edition_stays_until_the_mirror_has_a_listed_one_of_its_link` |
| [A restart after a read-only disk cost a mirror its catalog](mirror-loses-catalog-after-read-only-disk.md) | `restarted_mirror_keeps_the_edition_that_its_disk_refused` |
| [A mirror offered a hidden, withdrawn file again](mirror-offers-hidden-file-again.md) | `hidden_withdrawn_file_is_not_offered_again_when_the_mirror_shrinks` |
| [A purge reported a deletion that did not happen](mirror-purge-reports-success-on-read-only-disk.md) | `purge_fails_until_it_is_saved` |
| [A mistyped `--only` failed a completed collection](mistyped-only-fails-collection.md) | `mistyped_selection_leaves_the_collection_completed` |
| [A custodian's disk that was once empty got no withdrawal from its absence](mounted-deposit-disk-counts-as-substitute.md) | `replacement_disk_gets_the_withdrawals_from_its_absence` |
| [A moved collection took its new parent as its directory](moved-collection-takes-over-its-new-parent.md) | `new_parent_of_a_moved_directory_gets_no_edition` |
| [The rest of an edition stalled after the data directory had moved](moved-data-directory-stalls-rest-of-edition.md) | `rest_of_a_replaced_edition_is_fetched_into_a_moved_data_directory` |
| [Mutual invites dropped the host name](mutual-invites-drop-the-host-name.md) | `both_of_two_mutual_inviters_keep_the_host_name_of_the_other` |
| [Names in copyright notices and in MP4 boxes were not flagged](names-in-other-fields-are-not-flagged.md) | `copyright_composer_and_ape_location_are_flagged` |
| [A neighbor's report published the address behind a VPN](neighbor-publishes-the-address-behind-a-vpn.md) | `test_report_of_a_neighbor_is_not_published_behind_a_vpn` |
| [A new edition after a restore deleted the waiting editions](new-edition-after-restore-deletes-waiting-editions.md) | `new_edition_after_a_restore_keeps_a_waiting_edition` |
| [A new episode was offered after all others were withdrawn](new-edition-is-offered-after-all-episodes-were-withdrawn.md) | `next_edition_is_not_offered_after_each_episode_was_withdrawn` |
| [New episodes under a reused name were never fetched](new-episode-under-reused-name-is-never-fetched.md) | `new_episode_under_the_former_name_of_a_deleted_one_is_fetched` |
| [`get` said that nobody has a file just as an entry connected](new-links-hasten-not-found.md) | `locators_of_entries_that_connect_together_count_as_one` |
| [A new private address removed the public one from invites](new-local-address-drops-the-public-one.md) | `test_unchanged_public_address_outlasts_a_new_private_one` |
| [A new offer made a download of 12702c6 undeletable](new-offer-makes-old-download-undeletable.md) | `download_that_is_offered_again_is_deleted` |
| [New serials of files that did not fit defeated a release and a withdrawal](new-serials-of-files-that-did-not-fit.md) | `requested_release_includes_the_files_that_did_not_fit` |
| [Sharing again published a file that was withheld for its location](new-share-accepts-withheld-file.md) | `unreviewed_file_is_accepted_by_no_command_on_its_directory` |
| [A newer edition failed a running `get`](newer-edition-fails-a-running-get.md) | `get_follows_the_edition_that_takes_over_its_files` |
| [A nightly edition was never released](nightly-edition-is-never-released.md) | `each_edition_that_is_deposited_ahead_is_released_with_its_episode` |
| [An offered copy was reported as left out](offered-copy-is-reported-as-left-out.md) | See the file |
| [Asking for more while offline discarded a search](offline-continuation-discards-search.md) | `continuation_while_offline_keeps_the_search` |
| [Download all omitted rows after Find more had waited for an entry](offline-continuation-restarts-the-search.md) | `tests/browser/search.test.js` |
| [A declined mirror kept the catalog of an old backup](old-backup-keeps-declined-catalog.md) | `declined_mirror_of_an_old_backup_keeps_no_catalog` |
| [An old disk deleted the deposit at a custodian that was chosen again](old-disk-deletes-deposit-of-returned-custodian.md) | `deposit_that_exists_after_its_end_loses_no_only_copy` |
| [A former custodian's old disk served an ended deposit for good](old-disk-revives-an-ended-deposit.md) | `ended_deposit_is_ended_again_when_an_old_disk_brings_it_back` |
| [A new shard displaced a listed copy](old-maintainer-displaces-listed-copy.md) | `catalog_that_outgrows_the_quota_unlists_no_copy` |
| [A publisher's old disk released embargoed files as a backlog](old-publisher-disk-reopens-backlog.md) | `old_disk_of_a_publisher_does_not_reopen_the_backlog` |
| [One damaged chunk deleted the only copy](one-damaged-chunk-deletes-the-only-copy.md) | `damaged_copy_keeps_its_intact_chunks_until_it_is_repaired_or_deleted` |
| [One friend could suppress the errors of all circuits at a relay](one-friend-suppresses-errors.md) | `relay/route_tests.rs` |
| [One vanished copy blocked every release](one-vanished-copy-blocks-all-releases.md) | `vanished_copy_blocks_no_other_commit` |
| [A correction that `--only` had skipped was never fetched](only-skips-correction.md) | `selection_of_other_files_still_fetches_a_correction` |
| [The original of a redacted episode was offered](original-of-a-redacted-episode-is-offered.md) | `original_of_an_edited_episode_is_not_offered` |
| [A withdrawn original was offered over its accepted cut in another container](original-returns-in-another-container.md) | See the file |
| [An original with a download's inode number was deleted](original-with-a-reused-inode-is-deleted.md) | `original_with_the_inode_of_a_download_is_kept` |
| [Another file kept a signed name](other-file-keeps-signed-name.md) | `other_file_under_the_name_of_a_deleted_episode_fails_the_request` |
| [`..` after an absent directory passed the guard on the node's directories](output-path-reaches-the-data-directory.md) | `output_path_does_not_reach_the_data_directory_through_an_absent_one` |
| [A directory that cannot be created was accepted](overlong-download-directory-is-accepted.md) | `output_directory_with_a_name_that_is_too_long_is_refused_at_once` |
| [A mirror did not repair the damage that its own user had read](own-fetch-does-not-repair-damaged-copy.md) | `mirror_repairs_a_damaged_chunk_that_its_own_user_has_read` |
| [An original that had replaced its duplicate was deleted](own-file-moved-over-download-is-deleted.md) | `original_that_has_replaced_its_duplicate_is_named_and_kept` |
| [A node's mirror served a file that its user had withdrawn](own-mirror-serves-withdrawn-library-file.md) | `own_mirror_does_not_offer_a_withdrawn_file_of_the_library` |
| [A node's own requests broke its circuits as congested](own-opens-break-circuits.md) | `opens_of_a_batch_do_not_overflow_the_own_uplink` |
| [The page could not restore a backup above 500 kB](page-cannot-restore-a-large-backup.md) | `tests/browser/startup.test.js` |
| [The page fetched another episode than the clicked one](page-downloads-another-episode-after-renumbering.md) | `tests/browser/replaced-edition.test.js` |
| [The page blamed itself for a long list of links](page-refuses-a-long-pasted-list.md) | `tests/browser/pasted-text.test.js` |
| [A paged list was empty after it shrank](paged-list-is-empty-after-it-shrinks.md) | `deposits.test.js` |
| [Encrypted downloads waited for each other on a nearly full disk](passphrase-downloads-deadlock-on-full-disk.md) | `encrypted_downloads_leave_space_for_their_copies` |
| [Setting a passphrase published the next signing time](passphrase-exposes-signing-time.md) | `passphrase_does_not_make_the_next_serial_show_the_time` |
| [Adding a passphrase still failed after its commit on a small disk](passphrase-fills-holes-of-partial-and-locks-out.md) | `passphrase_is_added_while_a_subdirectory_is_on_another_disk` |
| [Adding a passphrase hid a lost file, and concurrent changes were all confirmed](passphrase-hides-lost-files-and-races.md) | `new_passphrase_does_not_hide_the_loss_of_a_file` |
| [Adding a passphrase locked out a node with a subdirectory on another disk](passphrase-with-partial-on-other-disk-locks-out.md) | `passphrase_is_added_while_a_subdirectory_is_on_another_disk` |
| [A clock that was once ahead defeated the recovery after an arrest](past-clock-error-defeats-later-redirect.md) | `redirect_from_the_root_key_outranks_one_after_a_clock_that_was_ahead` |
| [The rest of a pasted message was run by the shell](pasted-message-reaches-shell-history.md) | `pasted_message_is_read_whole_and_never_reaches_the_shell` |
| [A search never continued after a pause of its node](paused-search-never-continues.md) | `search_goes_on_after_its_node_was_paused_for_longer_than_a_query_lasts` |
| [The player called a downloaded `.weba` episode missing](player-skips-weba.md) | `tests/browser/search-results.test.js` |
| [Three faults of port mapping](port-mapping-faults.md) | `test_port_mapping_ignores_the_http_proxy` |
| [A collision of prefixes left withdrawn files without a sketch](prefix-collision-leaves-withdrawn-files-without-a-sketch.md) | `content_lacks_a_sketch_although_another_has_its_prefix` |
| [The preview and the share differed for copies and renamed files](preview-differs-from-share.md) | `preview_leaves_out_the_copy_of_an_excluded_file` |
| [The preview took an edit of the same size for a copy](preview-takes-edit-for-copy.md) | `preview_takes_no_edit_of_the_same_size_for_a_copy` |
| [A proxy dialed only once a minute](proxy-redials-only-once-a-minute.md) | `test_proxy_redials_while_another_address_does_not_answer` |
| [A confirmed setting was lost at a power loss](proxy-setting-lost-at-power-loss.md) | `settings_survive_a_power_loss` |
| [`mirror purge` skipped an unknown hash in a list, and exited with 0](purge-skips-unknown-hash.md) | `purge_of_a_hash_that_is_not_listed_yet_is_reported_and_lasts` |
| [A purged file was copied again](purged-file-is-copied-again-after-restore.md) | `purge_outlasts_a_damaged_state_and_a_restore` |
| [Purged unlisted copies returned after a power loss](purged-unlisted-copies-return-after-power-loss.md) | `purge_survives_a_power_loss` |
| [A queued edition named an episode that was taken back](queued-edition-names-episode-taken-back.md) | `edition_is_withheld_while_a_member_that_was_never_stored_is_absent` |
| [A quota of 0 in the configuration left the catalog followed](quota-zero-in-configuration-keeps-following-catalog.md) | `quota_of_zero_at_a_start_forgets_the_catalog_but_no_purge` |
| [A restart left another episode under a signed name](random-editions.md) | `moves_that_a_crash_kept_from_the_list_are_not_repeated_on_other_files` |
| [A read-only custodian confirmed a withdrawal](read-only-custodian-confirms-withdrawal-and-serves-again.md) | `read_only_custodian_confirms_no_deletion` |
| [A node that started on a read-only disk had no copies](read-only-disk-serves-no-copy.md) | `mirror_that_starts_on_a_read_only_disk_has_its_copies` |
| [A mirror on a read-only disk offered a withdrawn file](read-only-mirror-offers-withdrawn-file.md) | `read_only_mirror_hides_a_withdrawn_file_and_stores_the_edition_later` |
| [`deposit recover` into a share published a withheld original](recover-into-share-serves-withheld-original.md) | See the file |
| [A redirect was released without its edition](redirect-is-released-without-its-edition.md) | `withdrawn_version_that_a_released_edition_names_withholds_no_successor` |
| [A collection returned under a redirected key](redirect-skips-suspended-collection.md) | `collection_does_not_return_under_a_redirected_key` |
| [A redirect through a custodian broke the stable link for a day](redirect-through-custodian-breaks-stable-link.md) | `offered_edition_stays_while_a_redirect_waits` |
| [A custodian that was refilled skipped an overdue release](refilled-custodian-skips-overdue-release.md) | `refilled_custodian_makes_its_overdue_release` |
| [A friend that was refused as an entry became one](refused-entry-returns.md) | `refused_entry_fills_no_vacancy_when_its_second_link_connects` |
| [A refused refill withheld a released file](refused-refill-withholds-released-file.md) | `refused_refill_does_not_withhold_a_file_that_the_returning_disk_has_released` |
| [`deposit release` published a file that was just deleted or replaced](release-publishes-just-deleted-file.md) | `release_right_after_a_replacement_withholds_the_original` |
| [A released edition kept hidden directory names](released-edition-keeps-hidden-directory-names.md) | `released_collection_is_withheld_while_its_directory_names_are_hidden` |
| [A released file was withheld when its publisher deleted her copy](released-file-is-withheld-after-offline-deletion.md) | `deletion_without_a_connection_withholds_a_file_only_if_it_precedes_the_release` |
| [A relisted episode stayed in the directory for retracted files](relisted-episode-stays-retracted.md) | `relisted_episode_returns_to_a_renamed_directory` |
| [A removal after a rename withdrew only 1,000 files](removal-after-a-rename-stops-at-1000-files.md) | `withdrawal_directly_after_a_rename_covers_over_1000_files` |
| [`get` never fetched the rest of a cancelled and removed collection](removed-collection-never-fetches-cancelled-files.md) | `repeated_request_fetches_the_cancelled_files_of_a_removed_collection` |
| [A removed collection was served again with its next edition](removed-collection-returns-with-next-edition.md) | `removed_collection_returns_only_with_a_new_share` |
| [After a restore, a waiting collection published the old name of a renamed file](rename-after-restore-releases-old-name.md) | `rename_withholds_a_waiting_edition_whose_members_are_lost` |
| [A rename moved a waiting file to the end of the schedule](rename-postpones-waiting-file.md) | See the file |
| [A rename to the same sanitized name added a number](rename-to-same-sanitized-name-adds-number.md) | `rename_to_the_same_sanitized_name_adds_no_number` |
| [The old version stayed served if a file was edited and renamed between two scans](renamed-and-edited-file-keeps-old-version-served.md) | `each_kind_of_edit_hides_the_old_version_which_can_be_recovered_or_withdrawn` |
| [A collection did not follow its renamed directory](renamed-collection-directory-is-not-followed.md) | `renamed_directory_is_printed_served_and_updated` |
| [Renaming the data directory lost the downloads in it](renamed-data-directory-loses-downloads.md) | `downloads_move_with_the_data_directory` |
| [Renaming a collection's directory deleted its offered edition](renamed-directory-drops-offered-edition.md) | `offered_edition_outlasts_a_moved_directory_and_not_a_moved_and_withdrawn_file` |
| [A renamed episode was reported as changed](renamed-episode-is-reported-as-changed.md) | `renamed_episode_is_verified_without_a_holder` |
| [An episode kept the signed name of another](renamed-episode-keeps-another-signed-name.md) | `episode_that_was_renamed_to_another_signed_name_is_moved_back` |
| [A renamed withdrawn directory offered its new files on exFAT](renamed-exclusion-on-exfat-offers-new-files.md) | `renamed_exclusion_offers_no_new_file` |
| [A renamed share inside another lost its options](renamed-inner-share-loses-its-restrictions.md) | `renamed_inner_share_keeps_its_options` |
| [A file that was renamed after its release kept an edition withheld](renamed-released-file-keeps-edition-withheld.md) | `rename_after_a_release_does_not_prolong_the_withholding_of_an_edition` |
| [Renumbering downloads made the node forget one](renumbered-download-is-forgotten.md) | `delete_follows_downloads_that_take_the_names_of_others` |
| [A repeated `get` saved a second copy](repeated-get-saves-second-copy.md) | `repeated_request_returns_the_unlisted_file_in_its_subdirectory` |
| [A repeated request skipped lost episodes after a restart](repeated-get-skips-lost-episodes.md) | `repeated_hash_link_fetches_a_lost_episode_after_a_restart` |
| [A repeated hash link fetched deleted episodes](repeated-hash-link-fetches-declined-episodes.md) | `repeated_hash_link_fetches_no_declined_episode` |
| [A repeated click or key activated another control](repeated-input-activates-another-control.md) | `tests/browser/repeated-input.test.js` |
| [A repeated removal hid a failed save](repeated-removal-hides-a-failed-save.md) | `command_fails_on_a_failing_disk_and_otherwise_survives_a_kill` |
| [A repeated withdrawal left an approved copy offered](repeated-withdrawal-keeps-offering-the-same-content.md) | `repeated_withdrawal_stops_an_approved_copy_or_hard_link` |
| [A download from a replaced edition never ended](replaced-edition-download-never-ends.md) | `rest_of_a_replaced_edition_is_fetched` |
| [A replaced request lost its selection](replaced-request-loses-its-selection.md) | `repeated_stable_link_takes_over_the_waiting_request_and_its_selection` |
| [Replayed datagrams used up the monthly quota](replayed-datagrams-exhaust-the-quota.md) | `replays_are_not_counted_as_traffic` |
| [A second request after an early backup ended a deposit that the node had never listed](request-after-early-backup-deletes-unseen-deposit.md) | `stop_from_an_old_disk_deletes_only_the_files_that_it_knows` |
| [Returning to an existing deposit deleted its files](request-after-old-backup-deletes-only-copies.md) | `change_to_a_deposit_with_other_serials_deletes_and_releases_nothing` |
| [A request during an unmount was saved on the system disk](request-during-unmount-saves-below-mount-point.md) | `download_is_not_saved_below_an_unmounted_disk` |
| [Saving a withheld file anew offered it](resaved-file-loses-its-restriction.md) | `resaved_withdrawn_file_needs_a_review_in_another_directory` |
| [A withdrawn file that an editor saved under a new name was offered](resaved-withdrawn-file-is-offered.md) | `withdrawn_file_that_is_saved_anew_under_another_name_needs_a_review` |
| [A resaved withdrawn file was offered if another had its name](resaved-withdrawn-file-with-a-namesake-is-offered.md) | `resaved_withdrawn_file_needs_a_review_although_another_has_its_name` |
| [A recorded withdrawal deleted a file that was shared again](reshared-file-restarts-its-transfer.md) | `transfer_of_a_file_that_is_shared_again_survives_a_restart_on_a_replaced_disk` |
| [Sharing a subdirectory after a restore withheld its waiting collection](reshared-subdirectory-withholds-waiting-collection.md) | `subdirectory_that_is_shared_after_a_restore_withholds_no_waiting_collection` |
| [A restart dropped a request after the list was lost](restart-drops-request-after-lost-list.md) | `request_after_a_lost_list_survives_a_restart` |
| [A restart during an edition's renames numbered the files](restart-during-edition-renames-misnames-files.md) | `moves_that_a_crash_kept_from_the_list_are_not_repeated_on_other_files` |
| [A restart during the lookup marked a revoked edition as verified](restart-marks-revoked-edition-verified.md) | `edition_is_not_verified_until_a_lookup_has_succeeded` |
| [A restart deleted a catalog's shards at the custodian](restart-withdraws-deposited-catalog-shards.md) | `offered_catalog_keeps_its_shards_until_its_successor_is_released` |
| [A restore after starts with a reset clock was locked out](restore-after-clock-resets-is-locked-out.md) | `a_backup_connects_after_many_starts_with_a_reset_clock` |
| [A restore brought back a removed entry without a word](restore-brings-back-a-removed-entry.md) | `restored_friend_is_an_entry_again_only_if_the_user_agrees` |
| [A restored revocation was dropped at the next change of a follow](restore-drops-revocation-of-followed-link.md) | `restored_revocation_of_a_followed_link_outlasts_changes_to_other_links` |
| [A restore forgot `deposit stop`](restore-forgets-deposit-stop.md) | `pending_withdrawal_survives_a_lost_ledger_and_a_backup_after_a_stop` |
| [A restore forgot revocations](restore-forgets-revocation.md) | `restored_node_knows_the_revocations_that_it_has_learned_and_offers_those_that_it_has_published` |
| [A restore forgot pending withdrawals](restore-forgets-share-removal.md) | `pending_retraction_survives_two_losses_of_the_ledger` |
| [A restore turned serving on again, and lifted limits](restore-gives-back-consent.md) | `restore_gives_back_no_consent_and_lifts_no_limit` |
| [After a restore, a returning deposit disk released files out of order](restore-reorders-files-on-a-returning-disk.md) | `returning_disk_keeps_its_order_after_a_restore_has_reissued_the_serials` |
| [After a restore, requests replaced each other](restore-resets-request-ids.md) | `requests_after_a_restore_have_distinct_ids` |
| [A restore brought back a removed address and an abandoned catalog](restore-returns-to-abandoned-address-and-catalog.md) | `restore_returns_to_no_abandoned_address_or_catalog` |
| [A restore brought back `--all-files`, and forgot hidden directory names](restore-revives-all-files-option.md) | `restore_keeps_directory_names_hidden_and_offers_only_recordings` |
| [A restore destroyed the old identity before it noticed that it could not start](restore-with-busy-port.md) | `restore_that_cannot_start_destroys_nothing` |
| [A restore withheld every released collection if any file had been left out](restore-withholds-all-released-collections.md) | `exclusion_that_was_confirmed_before_a_restore_withholds_no_edition` |
| [A restore withheld an accepted edit again](restore-withholds-an-accepted-edit-again.md) | `new_share_offers_only_the_accepted_edit_after_a_restore` |
| [After a restore, a new file withheld unrelated recordings, and an edit in a shared subdirectory did not withhold its old version](restore-withholds-unrelated-recordings-of-equal-name.md) | `restored_publisher_withholds_an_old_version_only_if_its_whole_directory_matches` |
| [A restored catalog did not return the copies of retained shards](restored-catalog-does-not-return-hidden-copies.md) | `restored_catalog_lists_the_copies_of_retained_shards_again` |
| [A restored custodian released a second batch for one release time](restored-custodian-releases-extra-batch.md) | `old_disk_of_a_custodian_releases_no_second_batch` |
| [A damaged file needed a review after it was deleted and restored](restored-damaged-file-is-unreviewed.md) | `damaged_file_is_offered_after_it_was_deleted_and_restored` |
| [A restored download became an own file](restored-download-becomes-own-file.md) | `restored_download_that_is_requested_again_stays_a_download` |
| [A publisher that was restored while the custodian's disk was absent trusted an empty list](restored-edit-is-lost-while-deposit-disk-is-absent.md) | `edit_that_is_restored_while_the_deposit_disk_is_absent_applies_when_it_returns` |
| [After a restore, an edition showed a directory that was renamed and hidden](restored-edition-shows-renamed-directory.md) | `renamed_and_hidden_directory_withholds_a_released_edition_after_a_restore` |
| [After a restore, an edition with a missing member did not return with its names](restored-edition-with-missing-member-stays-withheld.md) | `restored_edition_with_a_missing_member_returns_with_its_directory_names` |
| [After a restore, a former custodian went on serving a withdrawn file](restored-former-custodian-serves-withdrawn-file.md) | `former_custodian_of_a_restored_publisher_withholds_what_was_taken_back_after_the_change` |
| [A restored publisher could not withdraw an excluded file](restored-publisher-cannot-withdraw-excluded-file.md) | `restored_publisher_takes_back_an_excluded_file_and_the_edition_that_names_it` |
| [After a restore, the stable link went on naming a withdrawn file](restored-publisher-leaves-collection-that-names-withdrawn-file.md) | `restored_publisher_takes_back_an_excluded_file_and_the_edition_that_names_it` |
| [`init` and `backup import` could leave an identity without its settings](restored-settings-lost-at-power-loss.md) | `new_node_survives_a_power_loss` |
| [`deposit withdraw --missing` withdrew nothing while the list was lost](restored-withdraw-missing-withdraws-nothing.md) | `withdrawal_of_the_missing_files_of_a_lost_list_applies_when_the_list_arrives` |
| [A custodian that woke from sleep released a deleted file](resumed-custodian-releases-before-withdrawals.md) | `resumed_custodian_learns_of_a_withdrawal_before_its_overdue_release` |
| [A resumed shard excused an operation from before its outage](resumed-shard-excuses-an-earlier-operation.md) | `resumed_shard_does_not_record_an_operation_that_was_due_before_its_outage` |
| [A retag of a withdrawn file with short Ogg pages or MP4 fragments was offered](retag-of-short-ogg-pages-is-offered.md) | `stored_sketch_with_the_headers_of_pages_or_fragments_still_matches` |
| [Sharing a withdrawn directory again offered a retag of an unreviewed file](retag-of-unreviewed-file-is-offered-after-reshare.md) | See the file |
| [A retag or a cut of a withdrawn WebM or WMA was offered](retag-or-cut-of-a-withdrawn-webm-is-offered.md) | `headers_between_short_packets_have_no_weight` |
| [A retag unshared an approved copy of a download](retag-unshares-an-approved-copy-of-a-download.md) | `approved_copy_stays_offered_after_it_and_its_download_are_retagged` |
| [A retag with a rename unshared an approved copy](retag-with-a-rename-unshares-an-approved-copy.md) | `approved_copy_stays_offered_after_a_retag_with_a_rename` |
| [A retagged and renamed download was called gone, and offered](retagged-and-renamed-download-is-lost.md) | `download_that_is_edited_elsewhere_is_left_out_of_a_share` |
| [Retries of broken routes postponed a download's locator for minutes](retries-postpone-the-locator.md) | `retries_of_many_broken_routes_do_not_postpone_the_locator` |
| [A return to an earlier custodian released a waiting file](return-to-custodian-releases-waiting-file.md) | `return_to_a_custodian_that_missed_the_stop_releases_no_waiting_file` |
| [An own file that had returned was deleted](returned-own-file-is-deleted.md) | `own_file_that_has_returned_is_never_deleted` |
| [A returning deposit disk lost the serials of renamed files](returning-deposit-disk-loses-serials.md) | `renamed_file_on_a_returning_disk_keeps_its_serial` |
| [A returning deposit disk missed renames and returns of files](returning-deposit-disk-misses-changes.md) | `returning_disk_offers_no_former_name` |
| [A returning deposit disk showed the hidden directory of a deleted file](returning-deposit-disk-shows-hidden-directory.md) | `returning_disk_offers_no_hidden_directory_of_a_deleted_file` |
| [A reused file name deleted the only copy of an older recording](reused-file-name-deletes-only-deposited-copy.md) | `name_of_a_missing_file_can_be_reused_after_a_restart` |
| [Another disk at the same path inherited a suspended collection](reused-path-inherits-collection.md) | `other_files_at_a_reused_path_continue_a_collection_only_with_its_title` |
| [A working key's revocation erased the marks of unseen episodes](revocation-erases-unseen-episodes.md) | `unseen_episode_is_new_again_when_the_next_key_lists_it` |
| [An edition under a revoked key replaced the genuine episodes](revoked-key-replaces-genuine-episodes.md) | `edition_under_a_revoked_key_replaces_no_file` |
| [A recording stayed on a mirror that was off during a rollback](rolled-back-recording-stays-on-mirrors.md) | `end_to_end/catalog_rollback.rs` |
| [A node that stopped relaying dropped cells without an error](route-dies-silently-when-relaying-stops.md) | `relay_that_stops_relaying_is_reported_at_both_ends` |
| [The safety dialog named the wrong carrier](safety-dialog-names-the-wrong-carrier.md) | `tests/browser/entries.test.js` |
| [The offered catalog lost its shards before its successor was released](scheduled-release-deletes-shard-of-offered-catalog.md) | `offered_catalog_keeps_its_shards_until_its_successor_is_released` |
| [A search stayed complete after its own entry was lost](search-complete-after-own-entry-is-lost.md) | `list_is_not_complete_while_its_query_waits_for_a_lost_entry` |
| [Search results did not follow their downloads](search-results-ignore-their-downloads.md) | `tests/browser/search-results.test.js` |
| [A second edit offered a withdrawn file](second-edit-offers-withdrawn-file.md) | `resaved_withdrawn_file_or_copy_stays_withheld_through_later_edits` |
| [A second tag kept a real name unseen](second-tag-keeps-the-real-name-unseen.md) | `artist_in_a_second_tag_is_flagged_unless_it_is_the_shown_one` |
| [A series at peak took 114 s and broke circuits (not reproduced)](series-at-peak-breaks-circuits.md) | `tests/browser/series-at-peak.bench.js` |
| [A series was split, with false gaps, when its holders named it differently](series-has-false-gaps.md) | `series_has_the_names_of_one_holder_whichever_answers_first` |
| [The service's log stored friends' online times](service-log-stores-online-times.md) | `default_log_has_no_online_times_of_friends` |
| [The service restarted a node that the user had stopped](service-restarts-a-stopped-node.md) | `service_command_succeeds_if_a_node_already_runs` |
| [Saving a setting hid the loss of the proxy](setting-change-erases-lost-proxy-guard.md) | `saving_another_setting_does_not_hide_a_lost_proxy` |
| [Saving a setting replaced a linked `config.toml`](setting-detaches-a-linked-configuration.md) | `setting_is_saved_in_the_target_of_a_linked_configuration` |
| [Turning on `share_downloads` offered earlier downloads](share-downloads-offers-earlier-downloads.md) | `turning_on_share_downloads_offers_no_earlier_download` |
| [`share add` said that others get directory names that it hides](share-notice-names-hidden-directories.md) | `notice_of_a_share_names_directories_only_if_others_get_them` |
| [The question of `share add` showed at most 20 files](share-question-shows-only-20-files.md) | `share_question_shows_every_file_and_the_flagged_ones_last` |
| [`share remove` deleted the only copy of a missing file](share-remove-deletes-missing-only-copy.md) | `withdrawal_of_a_missing_file_by_its_path_keeps_the_only_copy` |
| [`share remove` missed a file that had just been renamed](share-remove-misses-a-renamed-file.md) | `withdrawal_ends_the_offer_of_a_renamed_download` |
| [`share remove` of a deleted path said "is not shared" while the custodian served it](share-remove-says-not-shared-while-custodian-serves.md) | See the file |
| [A shared collection served a later edition without its new files](shared-collection-omits-later-episodes.md) | `shared_directory_of_a_signed_collection_offers_the_files_of_later_editions` |
| [A shared downlink was taken for throttled UDP](shared-downlink-is-taken-for-throttling.md) | `busy_home_lines_stay_on_udp` |
| [A short anthology took an episode from a numbered series](short-anthology-takes-episode-from-numbered-series.md) | `short_anthology_takes_no_episode_from_a_numbered_series` |
| [A signature joined the title of a pasted link](signature-joins-the-title-of-a-pasted-link.md) | See the file |
| [A slow disk nearly stopped all uploads](slow-disk-stops-uploads.md) | `slow_file_blocks_no_other_file` |
| [A link with a small MTU was online and carried nothing](small-mtu-link-is-online-but-carries-no-download.md) | `a_path_below_the_minimum_mtu_of_quic_carries_every_lane` |
| [A smaller custodian released an edition before its episode](smaller-custodian-releases-edition-before-its-episode.md) | `edition_that_was_stored_before_waits_for_a_member_that_does_not_fit` |
| [A busy source reported no break, and was busy with two downloads](source-busy-is-reported-at-one-end.md) | `busy_source_reports_each_break_that_its_downloaders_report` |
| [A start before the VPN published the real address](start-before-vpn-publishes-the-real-address.md) | `test_friend_is_told_only_its_own_interface_without_a_default_route` |
| [A start enabled a login entry that the desktop had disabled](start-enables-a-disabled-login-entry.md) | See the file |
| [A relay without CPU time sheds circuits (no fault of the node)](starved-relay-sheds-circuits.md) | See the file |
| [`deposit status` dropped the pending deletion of a removed friend](status-omits-removed-former-custodian.md) | See the file |
| [`deposit stop` and `deposit request` erased a pending withdrawal](stop-and-request-forgets-a-withdrawal.md) | `withdrawal_before_or_after_an_undone_stop_reaches_the_custodian` |
| [A change of custodian deleted an only copy that the custodian had not listed](stop-deletes-files-on-absent-custodian-disk.md) | `stop_is_refused_for_a_missing_file_that_the_custodian_does_not_list_now` |
| [`vesna stop` lost the hits that were on their way](stop-does-not-drain.md) | `stop_lets_the_hits_of_running_searches_pass` |
| [`deposit stop` from an old disk deleted files that the disk did not know](stop-from-old-disk-deletes-unknown-files.md) | `stop_from_an_old_disk_deletes_only_the_files_that_it_knows` |
| [`deposit stop` asked for `catalog remove` and named no hash](stop-refusal-names-no-hash.md) | `stop_is_refused_while_a_catalog_is_withheld` |
| [Stopping a share erased its collections](stopped-share-erases-collections.md) | `collection_returns_when_a_withdrawal_is_undone` |
| [The offered edition named a withdrawn file that had left its directory](superseded-edition-names-moved-and-withdrawn-file.md) | `offered_edition_outlasts_a_moved_directory_and_not_a_moved_and_withdrawn_file` |
| [A swap at a start or a stop dropped a member](swap-at-a-start-drops-a-member.md) | `outdated_move_takes_no_path_from_its_latest_download` |
| [A swap during a check lost a download's record](swap-during-check-loses-record.md) | `downloads_that_are_swapped_during_a_check_keep_their_records` |
| [Delete removed the wrong one of two swapped downloads](swapped-downloads-delete-wrong-file.md) | `delete_follows_downloads_that_take_the_names_of_others` |
| [A symbolic link to a listed episode failed `collection create`](symbolic-link-fails-an-edition.md) | `symbolic_link_fails_an_edition_only_if_it_lacks_the_target` |
| [A report over TCP published the address behind a VPN](tcp-report-publishes-address-behind-vpn.md) | `test_report_over_tcp_is_published_only_until_a_vpn_starts` |
| [`get` dropped the links beyond 4,095 bytes of a pasted line](terminal-cuts-a-pasted-line.md) | `line_that_the_terminal_has_cut_is_refused` |
| [A test made writes fail before its node had started](test-fails-writes-before-the-start.md) | See the file |
| [Two nodes of the end-to-end tests got the same port](test-nodes-share-a-port.md) | See the file |
| ["1,000" GB became 1 GB, and a refusal could go unseen](thousands-comma-divides-quota.md) | `quota_is_parsed_as_typed` |
| [On throttled UDP, `get` sometimes said that nobody has the file](throttled-udp-reports-not-found.md) | `windows_without_an_acknowledgment_count_as_lossy` |
| [Circuits broke as `timeout` without a fault (not reproduced)](timeout-without-a-fault.md) | See the file |
| [The count of traffic omitted the handshakes of TCP](traffic-count-omits-tcp-handshakes.md) | `count_of_traffic_includes_the_handshakes_of_tcp` |
| [A trashed collection saved its next edition in a directory of the user's](trashed-collection-adopts-another-directory.md) | `directory_with_one_episode_of_a_trashed_collection_gets_no_edition` |
| [A trashed episode returned after a rename of its directory](trashed-episode-returns-after-a-rename.md) | `trashed_episode_stays_in_the_trash_after_its_directory_has_moved` |
| [A download kept more than 8 circuits](trial-circuits-exceed-the-limit.md) | `trials_beyond_the_circuit_limit_close_once_they_deliver` |
| [A truncated copy was reported as stored](truncated-deposit-copy-is-reported-as-stored.md) | `mirror_and_custodian_replace_a_truncated_copy_without_a_fetch` |
| [A typed date hid a picture and a comment](typed-date-hides-picture-and-comment.md) | `bad_frame_hides_no_picture_or_comment` |
| [A typed name did not match its decomposed form](typed-name-misses-its-decomposed-form.md) | `typed_name_matches_its_decomposed_form` |
| [UDP was answered from another address](udp-is-answered-from-another-address.md) | `test_dial_to_a_second_address_is_answered_from_that_address` |
| [An unfinished collection ignored its own mirror](unfinished-collection-ignores-own-mirror.md) | `collection_that_was_opened_before_it_was_mirrored_takes_its_files_from_the_mirror` |
| [A Unicode tag was decoded again as 8-bit text](unicode-tag-is-decoded-again-as-8-bit.md) | `unicode_tag_is_decoded_again_only_if_a_converter_has_misread_it` |
| [The waiting files of an unmounted share were withheld](unmounted-share-withholds-waiting-files.md) | `tests/disk/cases/publisher.sh` |
| [An edition that could not be read back kept hidden directory names](unreadable-edition-keeps-hidden-directory-names.md) | `hidden_directory_withholds_a_released_edition_that_the_custodian_cannot_send_back` |
| ["No." made a friend an entry](unrecognized-no-makes-a-friend-an-entry.md) | `unknown_answer_makes_nobody_an_entry` |
| [A setting that could not be saved had already taken effect](unsaved-setting-is-applied.md) | `setting_that_cannot_be_saved_is_never_applied` |
| [An unshared original that had replaced a download was deleted](unshared-original-is-deleted.md) | `unshared_original_that_has_replaced_a_download_is_named_and_kept` |
| [Two share commands misbehaved on a failing disk](unstored-share-commands.md) | `command_that_cannot_store_its_change_fails` |
| [An upgrade forgot a link that was chosen while the mirror was off](upgrade-forgets-link-of-mirror-without-quota.md) | `upgrade_keeps_a_link_only_if_it_was_chosen_while_the_mirror_was_off` |
| [The wipe kept a download that was in the trash during an upgrade](upgrade-keeps-restored-download-from-wipe.md) | `version_1_tombstone_identifies_only_downloaded_content` |
| [An upgrade on exFAT lost the identifiers of withdrawn files](upgrade-on-exfat-offers-edited-withdrawn-file.md) | `identifier_of_release_fb2d487_becomes_a_hint_of_the_same_directory_only` |
| [An upgrade withheld an offered file after a move](upgrade-withholds-an-offered-file-after-a-move.md) | `offered_content_that_an_upgrade_flags_is_accepted` |
| [An upgraded publisher's released edition kept hidden directory names](upgraded-publisher-keeps-hidden-directory-names.md) | `hidden_names_withhold_a_superseded_collection_with_unknown_members` |
| [UPnP was repeated for ever without an IPv4 default route](upnp-is-repeated-without-backoff.md) | `test_host_without_an_ipv4_default_route_does_not_repeat_upnp_early` |
| [A power loss took back bytes that were reported as verified](verified-bytes-lost-at-power-loss.md) | `reported_bytes_survive_a_power_loss` |
| [A VPN without an interface of its own hid no address](vpn-address-on-the-same-interface-publishes-the-real-one.md) | `test_vpn_address_on_the_physical_interface_hides_its_others` |
| [A VPN that reconnected published the real address](vpn-reconnect-publishes-the-real-address.md) | `test_friend_is_not_told_the_interface_that_a_dropped_vpn_uncovers` |
| [A waiting download ignored its own deposit](waiting-download-ignores-released-deposit.md) | `waiting_download_takes_a_file_that_its_deposit_releases` |
| [A waiting download ignored a file that joined the library](waiting-download-ignores-the-library.md) | `waiting_download_completes_from_a_file_that_is_added_to_the_library` |
| [A waiting edition published the name of a withheld file](waiting-edition-names-withheld-file.md) | `waiting_edition_is_withheld_until_its_retracted_member_returns` |
| [260 waiting commands blocked the API](waiting-gets-lock-the-owner-out-of-the-api.md) | `waiting_clients_lock_nobody_out` |
| [The page gave up on a waiting search, and dropped a second programme's link](waiting-search-ends-after-a-minute.md) | `tests/browser/search.test.js` |
| [The wipe and Delete deleted other content of equal size](wipe-deletes-changed-file-of-equal-size.md) | `other_content_of_equal_size_is_not_deleted` |
| [The wipe deleted an own file under another spelling](wipe-deletes-own-file-behind-symlink.md) | `own_file_that_two_requests_spell_differently_is_never_deleted` |
| [The wipe deleted the user's own original](wipe-deletes-own-shared-original.md) | `file_that_a_request_has_found_at_its_destination_is_never_deleted` |
| [The wipe's dialog promised to keep what it deleted](wipe-dialog-promises-to-keep-shared-downloads.md) | `file_that_a_request_has_found_at_its_destination_is_never_deleted` |
| [The wipe fails for a subdirectory that became a link to a disk](wipe-fails-for-a-linked-subdirectory.md) | `wipe_succeeds_with_a_link_to_a_disk` |
| [The wipe forgot a moved download that was fetched again](wipe-forgets-refetched-download.md) | `wipe_counts_a_moved_download_that_was_fetched_again` |
| [The wipe succeeded while the disk of `partial/` was absent](wipe-ignores-an-absent-subdirectory.md) | `wipe_names_a_subdirectory_on_an_absent_disk` |
| [A wipe left the entry that starts Vesna at login](wipe-leaves-login-entry.md) | `wipe_removes_the_login_entry_however_the_directory_is_spelled` |
| [The wipe succeeded with files on or below a mount point](wipe-misses-files-around-mount-points.md) | `wipe_names_a_mount_point_that_was_used_without_its_disk` |
| [The wipe succeeded after a renamed download directory was refilled](wipe-misses-refilled-download-directory.md) | `wipe_counts_the_episodes_of_a_renamed_download_directory_that_was_refilled` |
| [On a read-only disk, a wipe left the node running and unlocked](wipe-on-read-only-disk-leaves-node-serving.md) | `wipe_ends_a_node_on_a_read_only_disk` |
| [The wipe succeeded after the restore of a backup without records](wipe-succeeds-after-a-backup-without-records.md) | `wipe_fails_after_the_page_has_restored_a_backup_without_records` |
| [The wipe succeeded with empty restrictions and lost shares](wipe-succeeds-with-empty-restrictions-and-lost-shares.md) | `wipe_fails_with_empty_records_and_lost_shares` |
| [A custodian without its disk confirmed withdrawals, and skipped a release](withdrawal-confirmed-while-deposit-disk-is-absent.md) | `retractions_that_were_confirmed_without_the_disk_apply_when_it_returns` |
| [A withdrawal included files that went missing while its dialog was open](withdrawal-includes-files-that-went-missing-later.md) | `deposits.test.js` |
| [The list of withdrawals expired like a priority](withdrawal-list-expires-as-a-priority.md) | `list_of_withdrawals_outlasts_a_priority_shard_whose_only_file_is_withdrawn` |
| [`share remove` refused a name in a legacy encoding](withdrawal-refuses-a-legacy-name.md) | `file_with_a_legacy_name_is_withdrawn_by_either_spelling` |
| [`deposit withdraw` left a waiting catalog that named the file](withdrawal-withholds-catalog-late.md) | `withdrawal_of_a_missing_file_withholds_its_catalog_at_once` |
| [What was left out was forgotten after 90 days, or by a restore](withdrawals-expire.md) | `choices_outlast_their_share_for_good` |
| [A withdrawn directory's copy offered its other subdirectories](withdrawn-directory-copy-offers-its-other-subdirectories.md) | `new_files_of_a_copied_withdrawn_directory_need_a_review_at_any_depth` |
| [A withdrawn episode was offered again by a later fetch](withdrawn-episode-returns-with-next-edition.md) | `withdrawn_episode_does_not_return_under_another_name_and_hash` |
| [A withdrawn file was offered after an edit and a move](withdrawn-file-offered-after-retag-and-move.md) | `withdrawn_file_stays_left_out_after_an_edit_and_a_move` |
| [A withdrawn file was deposited again when its disk returned](withdrawn-file-returns-with-its-disk.md) | `withdrawn_file_does_not_return_with_its_share` |
| [Many withdrawn files exceeded the memory bound](withdrawn-files-exceed-the-memory-bound.md) | `restrictions/mark_set.rs` |
| [A withdrawn hard link was offered after a rename](withdrawn-hard-link-is-offered-after-a-rename.md) | `withdrawn_file_stays_left_out_after_its_hard_link_is_added_and_it_is_renamed` |
| [An episode that was withdrawn after its retraction returned](withdrawn-retracted-episode-returns.md) | `episode_that_was_withdrawn_after_its_retraction_does_not_return` |
| [No command said why a catalog was withheld](withheld-catalog-is-not-reported.md) | `status_and_release_name_the_hashes_that_withhold_a_catalog` |
| [A custodian's returning disk served or released files that were edited, excluded or deleted in its absence](withholding-lost-while-deposit-disk-is-absent.md) | `files_that_only_the_absent_disk_has_are_withheld_when_it_returns` |
| [Searches that missed a name with all their words](word-beside-a-number-makes-a-search-miss.md) | `words_beside_a_number_match_in_any_order` |
