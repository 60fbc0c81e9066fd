# The known faults of 12702c6, and their tests

A test that fails in its set-up proves nothing about a fault. So each was run on 12702c6, and its failing assertion was read. All the
named tests pass now.

| Suite | How it ran on 12702c6 |
| --- | --- |
| End-to-end (unmarked), `browser`, `disk`, `nat` | Unchanged, with `VESNA` set to the old binary |
| `link`, `node`, `proto`, `sim`, `store` | Copied into the old tree |
| *Variant* | A discarded script with only the steps that both versions have. It passes on the new binary. |
| *Review* | The protocol review's test, on the old tree only. The named test checks the same property now. |

## Something private is published

| Fault | Test | On 12702c6 |
| --- | --- | --- |
| A memo's directory returns from the trash, or is copied | `memo_stays_left_out_…` (2) | `memo.mp3` is offered. |
| A share is stopped and added again | `share_that_is_stopped_and_added_again_has_the_earlier_choices` | The memo and its directory's name are offered. |
| Back in the preview | browser `going back and stopping the share…` | Both boxes are checked again. |
| An identical copy | `identical_copy_is_left_out_with_the_memo…` | The copy is offered. |
| Unchecking while the share is read | browser `nothing can be unchecked…` | The box stays enabled. |
| A new recording with a location | `new_recording_with_a_location…` | It is offered. |
| A repeated `share add` | `repeated_share_add_publishes_no_download` | The downloads are offered by name. |
| A kill as a download appears | `kill_as_a_download_appears_in_a_share_publishes_nothing` | One is offered by name in 3 of 4 runs. The other run missed the race, and failed as the row above. |
| A stranger's collection lists held files | `strangers_collection_neither_reveals_nor_offers…` | A member is not searched for. |
| `share remove` on a full disk | disk `withdrawal_on_a_full_disk_survives_a_kill` | "No space left on device" |
| A blank title | browser `the exact title is shown…` | *Variant:* the share's name is published. |
| A preview of 30,000 files | browser `one memo among 30,000 files…` | 29,998 are flagged, not 1. |

## Deleting does not delete

| Fault | Test | On 12702c6 |
| --- | --- | --- |
| A wipe after a cleared list, or an absent disk | `wipe_deletes_downloads_…` (2) | Both files remain. |
| Delete, with a copy in a collection | `delete_names_the_other_copies…` | No copy is named. |
| Delete, with a copy in the mirror | `delete_names_the_mirrors_copy…` | *Variant:* "Nobody will be able to get it from you" |
| A deleted episode and the next edition | `deleted_episode_does_not_return…` | Both deleted files return. |
| A retagged download | `retagged_download_keeps_its_entry…` | The row is gone after a restart. *Variant:* before that, it has no path and no Delete. |
| Finding and deleting many downloads | browser `the filter matches as a search does…` | *Variant:* no date, no match, and no button to delete all. |
| A forgotten passphrase | browser `the unlock screen of a stopped node…` (2) | Neither button exists. |

## Forgeries and series

| Fault | Test | On 12702c6 |
| --- | --- | --- |
| A forgery before or after the collection | `forgery_that_is_downloaded_first…`, `later_forgery_stays_out…` | It is in the signed directory. |
| Forged other names under the mark | node `every_name_of_a_hash_is_kept…` | Two are listed. The old test expected them. |
| A corrected episode | `next_edition_corrects_renames_and_retracts…` | The correction is `03 (2).mp3`. |
| The old edition's mark | `replayed_edition_of_a_corrected_episode_loses_its_mark` | *Variant:* both editions are verified. |
| `✅ Verified publisher:` as a title | browser `a title cannot imitate the mark…` | The check mark is shown. |
| A fetched collection without its publisher | `fetched_collection_is_served_with_its_files` | The search finds nothing. |
| `cp`, then `collection create` | `nightly_command_includes_the_episode…` | 1 file of 2 |
| A renamed episode | `renamed_episode_leaves_the_collection_available` | `get` finds no holder. |
| No `--sign` the second time | `collection_stays_signed_without_the_option` | It has no key. |
| Cancelling after 1 of 8 | `collection_that_is_cancelled_after_one_file…` | The list is empty. The page's "1 of 1" was not run. |
| The first holder leaves | `other_files_proceed_when_the_holder…` | The other four are unfinished after 120 s. |
| Room for two files | disk `data_disk_with_room_for_two_files_passes_eight` | It is unfinished after 120 s. |
| 10,000 files against 1,000 | `bench/downloads.py --collection`, one run each | 26 times the CPU, and 836 MB written (debug build). Now 9.7 times, and 84 MB (release build). |

## Search and `get`

| Fault | Test | On 12702c6 |
| --- | --- | --- |
| A relay pauses for 8 s | sim `paused_relay_delays_a_series_and_hides_no_episode` | `Complete` with 1 file, on 3 of 4 seeds |
| 3,000 episodes | `fetching_all_results_continues…`, `fetching_all_results_fails…` | 1,201 files; status 0 |
| The only holder stops | `download_reports_no_holder…` | `get` still waits after 120 s. |
| One series in two directories | `series_in_two_directories…`; browser `a series in two holders' directories…` | It is split: 2, 4, 9, 1, 3, 10 in the page. |
| A used-up quota; a revoked invite | `used_up_quota_is_named…`, `revoked_invite_is_named…` | Neither is named. |
| `Боннер`, `Наталия` | proto `spelling_variants_of_a_word_match` | The first pair misses. |
| Dates | proto `date_may_be_divided…`; store `id3v2_3_year_and_day…` | The path misses; the tag gives only 2027. |
| `Иван`, `Шевченко`, `Сахаров` | proto `first_name_does_not_find…`, `ukrainian_dative_matches`, `national_romanizations…` | Finds `ИВАНОВ`; misses `Шевченкові` and `Sacharow`. |
| A cut ID3v1 title | store `id3v1_text_that_is_cut…` | It is decoded as Windows-1251. |

## Connections and keys

| Fault | Test | On 12702c6 |
| --- | --- | --- |
| The TCP port | nat `tcp_port_sends_nothing_to_a_stranger` | `curl` does not time out. |
| A friend dials past the proxy | nat `friend_cannot_bypass_the_proxy` | The friend is online, although no proxy runs. |
| A restored backup | `backup_keeps_the_port_and_the_proxy…` | It has the default configuration. |
| `listen` on a VPN | nat `tcp_dial_leaves_from_the_listen_address` | Packets come from the other address. |
| An unverified, faster friend | `faster_unverified_friend_carries_nothing…` | It is the active entry. |
| Throttled UDP | nat `throttled_udp_moves_to_tcp` | The link is not on TCP after 150 s. |
| A proxy that takes 12 s | link `messages_cross_a_slow_socks5_proxy…` | `NoReply` |
| A stalled data disk | disk `stalled_disk_drops_no_link…` | A link drops, and nothing is relayed. |
| 100 friends on TCP | link `a_hundred_friends_on_tcp…` | 1,300 connections |
| A start with a wrong clock | nat `wrong_clock_keeps_the_monthly_count_and_is_named`; node `wrong_clock_erases_no_count` | The count is lost. |
| A restore with a wrong clock | nat `backup_that_is_restored_with_a_wrong_clock_connects`; link `a_restored_record_is_answered…` | No answer in 150 s |
| One bad chunk | sim `bad_chunk_does_not_end_a_download…` | *Review:* it stays failed with `CorruptData` when the holder returns. |
| A copy's exact size | store `stored_copy_shows_no_name_hash_content_or_exact_size` | *Review:* lengths of 335,629 and 335,630 |
| One friend reports a port | link `one_friend_cannot_insert_a_port` | *Review:* the port is announced. |

## Set-up and settings

| Fault | Test | On 12702c6 |
| --- | --- | --- |
| A second set-up tab | browser `a second set-up tab…` | No message appears. |
| A restore changes the passphrase | browser `a restore keeps the passphrase…` | The typed one does not unlock. |
| Lock | browser `after Lock…` | Search opens. |
| An unchecked setting | browser `each setting is saved…` | It is unsaved after 60 s. |
| A publisher's key | `key_with_a_wrong_character…`, `key_with_a_line_break…` | Accepted; refused |
| A lost proxy; backslashes | `node_does_not_start_without_the_proxy…`, `backslashes_in_double_quotes…` | The node starts. |
| The language; a busy port | browser `the language of set-up…`, `a busy port…` | `en`; no Russian message |
| The login entry | `login_entry_follows_the_program…` | It keeps the old path. |
| A hidden login file | browser ``the file that `vesna web` opens…`` | *Variant:* it is `.vesna/login.html`. |

## What this does not show

- Delete with a deposit has two tests, but 12702c6 has no deposits.
- No Snap or Flatpak browser was tried.
- Of the review's table of libraries, only the certificate, the descriptors and the login file are above. The Windows login entry has a
  test under Wine, which was not run on 12702c6. Free space on Windows was not checked, and TLS still uses the `ring` provider.
- A mirror still writes each chunk at its offset, so an early last chunk makes NTFS or exFAT fill the gap with zeros. That is by
  reading. The write no longer runs on the event loop, which the stalled disk's test shows for a download.

## Tests that misled

- The first test of a restore with a wrong clock passed on 12702c6. A backup holds the newest serial number, so the fault needs a
  dial after the backup.
- The proxy's test failed by a timeout: a node with a direct link never reports its proxy. It now asserts on the link.
- The test of a replayed edition fails on 12702c6 before its assertion, hence the variant.
