# Bugs

One file for each bug since commit fb2d487: how it was found, its cause, the attempts and the cost of the fix. This list and each file's title give today's
state. The rest of a file is as it was written, so it may name code and tests that are gone; [`changed-tests/`](../changed-tests) says what became of those tests.
Bugs of the features of 0.3.0 are in the [trials and reviews](../README.md#trials-and-reviews) that found them.

## Open

[Known issues](../../docs/known-issues.md) says what a user can do about each. These tests are expected to fail, and are scripts in `tests/known-issues`, or have names that start with `known_issue_`.

| Bug | Test of what remains |
| --- | --- |
| [A friend can confirm that a node downloads a file](friend-confirms-a-download.md) | `friend_confirms_that_a_node_downloads_a_file` |
| [Searches miss files on slow lines](slow-lines-lose-results.md) | `slow_holder_misses_searches_at_the_peak` |
| [In a busy network, a holder that returned was found after up to 45 minutes](returned-holder-is-found-late.md) | `many_waiting_downloads_find_a_returned_holder_late` |
| [A download of a large batch gets no byte for 30 s](large-batch-waits-without-a-break.md) | `large_batch_from_one_holder_stalls_without_a_break` |
| [Downloads from a slow holder kept every circuit](slow-holder-blocks-fast-download.md) | `large_batch_from_one_holder_stalls_without_a_break` |
| [After a restart, a partial download searched last](restart-queues-partial-download-last.md) | `partial_download_waits_behind_thousands_of_partial_ones_after_a_restart` |
| [A large batch wastes part of a slow downlink](large-batch-wastes-a-slow-downlink.md) | `large_batch_on_256_kbit_receives_over_1_15_times_its_bytes` |
| [A server's private /32 hid its public IPv6 address](private-host-address-hides-public-ipv6.md) | `host_address_hides_public_ipv6_without_a_route_table` |
| [Thousands of downloads exceeded the bound on memory](waiting-downloads-exceed-memory-limit.md) | `pausing_a_long_list_exceeds_the_memory_bound` |
| [Withdrawing 40,000 files exceeds the memory bound](large-withdrawal-exceeds-memory-bound.md) | `large_withdrawal_exceeds_the_memory_bound` |
| [Many open searches exceed the memory bound](open-searches-exceed-memory-bound.md) | `continued_searches_exceed_the_memory_bound_of_a_busy_relay` |
| [`--auto` takes a renamed file or directory for new](auto-accepts-a-renamed-file.md) | `auto_accepts_an_excerpt_of_a_withdrawn_file` |
| [A catalog omits the second name of a repeated episode](catalog-omits-the-rerun-of-an-episode.md) | `catalog_omits_the_rerun_of_an_episode` |
| [A removal from a catalog waits for the maintainer's own files](catalog-removal-waits-for-own-files.md) | `removal_from_a_catalog_waits_for_the_time_of_a_listed_recording` |
| [An encrypted disk showed what its owner publishes (fixed but for totals)](encrypted-disk-shows-its-tables.md) | `encrypted_database_shows_its_downloads_and_long_rows` |
| [A friend that missed the news of a proxy dials directly (partly fixed)](friend-that-missed-a-proxy-dials-directly.md) | `friend_that_was_offline_dials_directly_until_a_beacon` |
| [A list keeps the former name of a withdrawn file](list-keeps-a-former-name.md) | `collection_names_a_deleted_file_until_a_command` |
| [About 2% of new shards get no mirror by weight](new-shard-has-no-mirror.md) | `some_new_shards_have_no_mirror_before_repair` |
| [A restored node does not know its user's later decisions](restore-lacks-later-decisions.md) | See the file |
| [A restore lists the files of a removal that reached no mirror](restore-undoes-a-removal-that-reached-no-mirror.md) | `restore_undoes_a_removal_that_reached_no_mirror` |
| [`publish --at` refuses a full date without a confirmed clock](time-needs-an-online-friend.md) | `slow_clock_of_a_sole_friend_delays_an_episode` |
| [A custodian served a hidden file again after a failed write or with an older database](custodian-forgets-a-hiding.md) | See the file |
| [Download ahead deletes an episode that another player has opened](download-ahead-deletes-an-episode-of-another-player.md) | `episode_that_was_read_without_an_access_time_is_deleted` |
| [The wipe leaves downloads in the trash](wipe-leaves-downloads-in-the-trash.md) | See the file |
| [`Sacharow` did not find `Sakharov`](german-spelling-misses-an-english-one.md) | `some_spellings_and_word_forms_are_not_found` |
| [An overloaded holder locks out a new listener](overloaded-holder-locks-out-a-new-listener.md) | `overloaded_holder_locks_out_a_new_listener` |
| [A played recording stops the downloads from another slow holder](../backlog.md#what-an-independent-test-broke) | `stream_stops_downloads_from_another_slow_holder` |
| [A large deposit and its backup exceeded the memory bound](backup-exceeds-memory-bound.md) | `large_deposit_exceeds_the_memory_bound` |
| [A friend stayed silent after `proxy remove` (partly fixed)](friend-stays-silent-after-proxy-remove.md) | `friend_stays_silent_after_a_proxy_is_removed` |
| [A locked node lists its downloads](locked-node-lists-its-downloads.md) | `locked_node_lists_its_downloads_for_the_wipe` |
| [A recording starts late just after a batch](recording-starts-late-after-a-batch.md) | `recording_starts_late_just_after_a_batch` |
| [A repeated link fetched nothing after its directory was deleted](repeated-link-fetches-no-deleted-directory.md) | `repeated_link_does_not_fetch_a_deleted_directory` |
| [A mirror of the whole archive exceeds its target for memory](whole-mirror-exceeds-memory-target.md) | `copies_of_the_whole_archive_exceed_the_memory_target` |
| [After a restore, an edition omits an episode that the custodian has released](edition-after-a-restore-omits-a-scheduled-episode.md) | `edition_after_a_restore_omits_a_scheduled_episode` |
| [Later downloads sometimes delay the older ones](later-downloads-delay-older-ones.md) | `later_downloads_sometimes_delay_the_older_ones` |
| [One of 2,000 downloads on a busy relay breaks as congested](one-download-is-congested-on-a-busy-relay.md) | None |
| [A second entry is skipped by a repeated search](second-entry-is-skipped.md) | `repeated_search_skips_the_second_entry` |
| [A restore undoes a correction that was renamed](old-disk-undoes-a-correction-at-the-custodian.md) | `restore_undoes_a_correction_that_was_renamed` |
| [The full peak and some platforms were never run](untested-load-and-platforms.md) | None |

## Limits of the design

What remains of these is among the known issues too. The [threat model](../../docs/internals/threat-model.md#known-limits) or the subject's page in the manual states each.

### Anonymity, hostile members and seized keys

- [An entry can see what its client does](entry-sees-its-client.md)
- [A friend can confirm that a node serves a file](friend-confirms-a-served-file.md)
- [A friend can sometimes name a user](friend-names-a-user.md)
- [A member can tell that files belong together](stranger-links-files.md)
- [A node remembers a search that it answered for hours](answered-search-is-remembered.md)
- [Two friends could learn the addresses of the others](false-observed-address.md)
- [An invite named the address behind a dropped VPN](invite-names-the-address-behind-a-dropped-vpn.md)
- [A friend's record has the time of the last connection](friend-record-has-last-connection-time.md)
- [An old passphrase and an old copy open later data](old-passphrase-opens-later-data.md)
- [Circuits broke when a better entry came online](route-dies-when-entry-comes-online.md)
- [One member can crowd out others](one-member-crowds-out-others.md)
- [False hits mislead repair](false-hits-mislead-repair.md)
- [The key of an added link lists a false name first](added-link-lists-false-name-first.md)
- [A seized key hid more by filling a mirror first](seized-key-fills-mirror-to-hide-more.md)
- [Withdrawn files of an early edition stayed offered](early-withdrawn-files-stay-offered.md)

### What a second query does not find

- [In a quiet network, a node that does not relay keeps a partitioned entry](partitioned-entry-stays-active.md)
- [A list was complete although a holder had left, or its page was lost](search-complete-after-holder-swap.md)
- [Hits are lost across 16 relays or more](routes-overflow-below-18-relays.md)
- [An anthology took an episode from a series that needed pages](anthology-takes-episode-from-paged-series.md)

### A node cannot act on what has not reached it

- [A returning custodian released a withdrawn file](returning-custodian-releases-withdrawn-file.md)
- [A start without both custodian files served the library](lost-custodian-files-serve-the-library.md)
- [An emptied custodian did not get a superseded catalog back](emptied-custodian-lacks-adopted-catalog.md)
- [An outdated maintainer signed an old catalog](outdated-maintainer-signs-old-catalog.md)
- [Editions lost until midnight after a restore](restored-files-repeat-serials.md)
- [A file is offered while another machine copies it](share-is-added-during-a-remote-copy.md)
- [The wipe after a restore left the downloads, with status 0](wipe-after-a-restore-leaves-downloads.md)
- [The wipe reported success although a download could remain](wipe-exits-0-with-missing-downloads.md)
- [A wipe during the start of an encrypted node deletes no download](wipe-during-start-deletes-no-download.md)
- [The wipe deletes no download of a running, encrypted 0.2.0](wipe-beside-a-running-earlier-release.md)
- [A start from the menu offers a set-up below an unmounted disk](menu-start-sets-up-below-unmounted-disk.md)
- [A file that appears just before a plain rename is overwritten](rename-race-without-noreplace.md)

### Chosen limits

- [A user without an online entry is cut off](no-entry-no-network.md)
- [A catalog's withdrawal waited behind expired priorities](withdrawal-waits-behind-expired-priorities.md)
- [Copies lose the last words of long texts](copies-lose-words-of-long-texts.md)
- [A short Unicode title is decoded as Russian](short-unicode-title-is-decoded-as-russian.md)
- [A tag that was read in part passed as clean](partly-parsed-tag-passes-as-clean.md)
- [Checking a passphrase exceeds the bound on memory](passphrase-exceeds-memory-bound.md)
- [A download limit hid a node's files while most of it was unused](download-limit-starves-searches.md)

## Fixed since 0.3.0

- [The armv7 program completed no download above 2 MB](armv7-program-never-completes-a-download.md)
- [A batch of stable links starts a thread for each](batch-of-stable-links-starts-a-thread-for-each.md)
- [The browser's profile kept paths and names after a wipe](browser-profile-keeps-names.md)
- [`catalog add` listed a file that was withdrawn while it ran](catalog-add-lists-a-file-that-was-withdrawn-meanwhile.md)
- [A catalog keeps the name of a directory that is also a title](catalog-keeps-a-directory-name-that-is-also-a-title.md)
- [A catalog keeps an episode that the user's own edition has retracted](catalog-keeps-an-episode-that-its-own-edition-retracts.md)
- [A catalog listed the old version of an edited file without a question](catalog-lists-the-old-version-of-an-edited-file.md)
- [The catalog of a lost working key could not be restored by its link](catalog-of-a-lost-working-key-cannot-be-restored.md)
- [The catalog's review decided entries that nobody had seen, and made wrong proposals](catalog-review-decides-entries-that-were-not-shown.md)
- [The catalog's review took a programme's link offline](catalog-review-drops-the-edition-without-its-successor.md)
- [A restored catalog with `/` in its title missed renames](catalog-title-with-slash-loses-restored-origins.md)
- [A completed download does not play after a power cut](completed-download-does-not-play-after-a-power-cut.md)
- [A catalog kept the episode that its publisher had corrected](corrected-episode-stays-in-the-catalog.md)
- [A correction in one programme takes the link of another offline](correction-holds-back-the-redirect-of-another-programme.md)
- [A correction held back the scheduled episodes until the weekly release](correction-holds-back-timed-edition.md)
- [A crafted tag ended the node at every start](crafted-tag-ends-the-node.md)
- [A popular stable link opened a random old edition](custodian-announces-old-editions.md)
- [A pinned file was lost silently after a change of custodian](custodian-change-loses-pinned-file.md)
- [A wrong clock at the custodian released a batch early](custodian-clock-releases-a-batch.md)
- [A damaged replaceable file prevented a passphrase](damaged-device-file-prevents-a-passphrase.md)
- [A damaged document stopped the node](damaged-document-stops-the-node.md)
- [One damaged row lost the whole state database](damaged-row-loses-the-database.md)
- [A data directory on exFAT was readable by every user](data-directory-on-exfat-is-readable.md)
- [`share remove` calls a file with a decomposed name not shared](decomposed-name-is-not-shared.md)
- [Deleted names stayed in the blocks of SQLite's journal](deleted-names-stay-in-the-freed-journal.md)
- [A custodian goes on serving a deleted share](deleted-share-stays-at-the-custodian.md)
- [The page said that the custodian had everything, and did not warn of an undelivered cancellation](deposit-card-is-stale.md)
- [A custodian served nothing after its full disk was freed](deposit-stays-off-after-full-disk.md)
- [A download is saved below an absent disk that has no recorded download](download-is-saved-below-an-absent-disk-without-records.md)
- [Downloads do not play after their disk returns](downloads-are-unplayable-after-their-disk-returns.md)
- [After a restore to another path, an edit left the old version served](edit-after-a-restore-to-another-path.md)
- [An edition keeps the old name of a pinned file that has moved](edition-keeps-the-old-name-of-a-moved-pinned-file.md)
- [An edition retracts the episodes that the node cannot see](edition-retracts-unseen-episodes.md)
- [An export after a redirect wrote the programme a second time](export-after-a-redirect-duplicates-the-programme.md)
- [An export copies a file that is withdrawn meanwhile](export-copies-a-withdrawn-file.md)
- [A `collection create` that is refused has already offered the pending files](failed-collection-create-offers-pending-files.md)
- [A failed `publish` makes the episode public](failed-publish-is-public.md)
- [A failed `publisher redirect` replaces the key](failed-redirect-replaces-the-key.md)
- [A restore that failed had destroyed the node](failed-restore-destroys-the-node.md)
- [The feed is empty while the download disk is absent](feed-is-empty-while-the-download-disk-is-absent.md)
- [The feed omits WMA episodes](feed-omits-wma-episodes.md)
- [A stranger's backup opened the downloads of a locked page](foreign-backup-opens-downloads.md)
- [A custodian that forgot its passphrase could not restore](forgotten-passphrase-blocks-a-restore.md)
- [A withdrawal counted as arrived while a former custodian still served the file](former-custodian-lacks-reported-withdrawal.md)
- [A mirror deleted copies, even all of them, for a full disk](full-disk-evicts-mirror-copies.md)
- [A restart undoes a withdrawal on a full disk](full-disk-undoes-a-withdrawal.md)
- [A timed rotation of 64 live keys blamed the disk](full-key-ring-blames-the-disk.md)
- [A holder's name for a file took a share offline, or failed the download](holders-name-has-a-meaning.md)
- [A stick that hangs during an import blocks every download and the page's wipe](hung-stick-blocks-downloads-and-the-wipe.md)
- [An import could not bring back a removed episode](import-cannot-bring-back-a-removed-episode.md)
- [An import brought back deleted episodes, and declined those that the stick lacked](import-overrides-the-listeners-choices.md)
- [An import hung behind episodes that waited for the network](import-waits-behind-the-network.md)
- [A scheduled episode is signed with another publisher's imported key](imported-key-signs-a-scheduled-episode.md)
- [An intact episode gets 404 after a change of its metadata](intact-episode-is-404-after-a-metadata-change.md)
- [An interrupted import went on as a network download](interrupted-import-uses-the-network.md)
- [An invite after a boot named the address behind a VPN](invite-after-a-boot-names-the-address-behind-a-vpn.md)
- [Commands asked questions in spite of `--json`](json-option-asks-questions.md)
- [A kept entry of a catalog was never reviewed again](kept-catalog-entry-is-never-reviewed-again.md)
- [A large backup was saved and could not be restored](large-backup-cannot-be-restored.md)
- [Deleting a programme's only episode leaves its name, and a retry fetches all](last-episode-leaves-its-name.md)
- [A later original at a download's path is deleted without a question](later-original-at-a-downloads-path-is-deleted.md)
- [`listen` says that a collection has no download](listen-misnames-an-opened-collection.md)
- [`listen --url` logged in as a page](listen-url-is-a-login.md)
- [A lock left a command's stream open](lock-leaves-a-stream-open.md)
- [A locked node gave its keys to another person's backup](locked-node-merges-into-a-foreign-backup.md)
- [A withdrawal asked nothing after `catalogs.vesna` was lost](lost-catalog-document-empties-the-review.md)
- [A node that does not relay never learned that a friend's clock was corrected](metered-node-keeps-a-friends-wrong-clock.md)
- [A mirror wrote below its absent disk, and evicted copies when that returned](mirror-ignores-its-mount.md)
- [The page showed a starting mirror as off, and did not mention a cleared setting](mirror-starts-unseen.md)
- [A moved share cannot continue its stable link](moved-share-keeps-its-title.md)
- [A new catalog deletes the shards that the restore of a backup has kept](new-catalog-deletes-the-shards-that-a-restore-kept.md)
- [New links have the revoked root key](new-link-has-a-revoked-key.md)
- [An older database erased the only key of a deposit](older-database-erases-deposit-key.md)
- [1,024 open searches lock the owner out of the API](open-searches-lock-the-owner-out-of-the-api.md)
- [Another disk at the mount point hides the deposit](other-disk-at-the-mount-point-hides-the-deposit.md)
- [An output file that has the content is refused](output-file-with-the-content-is-refused.md)
- [The page recorded a backup that the browser had not saved](page-confirms-an-unsaved-backup.md)
- [The page preselects a file that the user has left out](page-preselects-a-private-file.md)
- [The page's wipe fails during a preview](page-wipe-fails-during-a-preview.md)
- [A change of the passphrase during the renewal of the master key destroyed the node](passphrase-change-during-the-key-renewal.md)
- [A change of the passphrase stopped the node, and reported only a failure](passphrase-change-stops-the-node.md)
- [A new passphrase during a preview stops the node](passphrase-during-a-preview-stops-the-node.md)
- [A new passphrase left plaintext on an absent disk](passphrase-leaves-plaintext-on-an-absent-disk.md)
- [A space after a passphrase locked the backup](passphrase-with-a-trailing-space.md)
- [A paused player overwrote a newer position, and a stalled one stayed silent](paused-player-overwrites-a-newer-position.md)
- [Play fails for a file that is already in the download directory](play-fails-for-a-file-already-in-the-download-directory.md)
- [Play saves a second copy of an episode](play-saves-a-second-copy-of-an-episode.md)
- [Mirrors served a withdrawn name in a programme's previous edition](previous-edition-keeps-a-name-that-the-catalog-has-withdrawn.md)
- [A proxy with a password did not stop the friend's dials](proxy-password-drops-the-last-packet.md)
- [A node with a proxy was dialed at its advertised address](proxy-user-is-dialed-at-an-advertised-address.md)
- [A publisher forgot the only copy when its custodian did not know the deposit](publisher-forgets-only-copy.md)
- [Nothing asked for a backup of a new publishing key](publishing-key-is-newer-than-the-backup.md)
- [A start without a mirror deleted the user's files in `mirror/`](quota-of-zero-deletes-foreign-files.md)
- [Searches missed a recording that its holder had under several long names](recording-with-two-long-names-is-missed.md)
- [A recovered programme is not signed again](recovered-programme-is-not-signed-again.md)
- [A redirect at a custodian took the stable link offline](redirect-takes-deposited-link-offline.md)
- [A full disk or quota released a part of the backlog](refusal-splits-the-backlog.md)
- [A refused Delete discards the verified chunks](refused-delete-discards-verified-chunks.md)
- [A refused file restarted the next upload at each connection](refused-file-deletes-partial-copy.md)
- [A repeated export did not repair a damaged manifest](repeated-export-does-not-repair-a-damaged-manifest.md)
- [A repeated import deleted the surviving copies](repeated-import-deletes-copies.md)
- [An old copy brings back the uncut version of a corrected episode](replaced-version-is-accepted-again.md)
- [A restore closed a deposit that was started again](restore-closes-later-deposit.md)
- [A restore deleted the deposits of a lost database](restore-deletes-deposits-without-an-account.md)
- [A restore deleted a mirror's copies of the catalog's shards](restore-deletes-the-shards-of-a-mirror.md)
- [A deposit that was accepted again lost its older copies](restore-drops-the-older-key-of-a-deposit.md)
- [A restore over one damaged page dropped intact withdrawals](restore-drops-the-rows-behind-a-damaged-page.md)
- [After a restore, daily episodes waited behind a scheduled one](restore-loses-a-release-time.md)
- [A restore dropped what the replaced node knew](restore-prefers-the-older-state.md)
- [A restore returned to keys that the user had given up](restore-returns-superseded-keys.md)
- [A restore to another path offered withdrawn directories](restore-to-another-path-offers-withdrawn-directories.md)
- [A restore deleted the only copy of a file that was shared again](restored-withdrawal-deletes-only-copy.md)
- [The steps for an arrest save a revocation of the wrong key](revocation-of-the-wrong-key.md)
- [The manual's example kept a stable link offline for a year, without a date](schedule-hides-date-of-link.md)
- [A second `publish` of one recording cancels the first](second-publish-cancels-the-first.md)
- [Four previews that nobody reads block the page's wipe](stalled-previews-block-the-wipe.md)
- [A typed time was given the first of its readings](typed-time-has-two-readings.md)
- [The preview published a file whose box was empty](unchecked-file-is-published.md)
- [A name under an unknown key was offered without a flag](unknown-tag-passes-as-clean.md)
- [An unknown time zone was read as UTC, and a renamed one was refused](unknown-time-zone-is-read-as-utc.md)
- [An upgrade needed five times the documented space](upgrade-needs-five-times-the-space.md)
- [After the upgrade, a listed edition keeps a renamed file's old name without a question](upgraded-catalog-keeps-an-edition-with-an-old-name.md)
- [Behind a VPN, every network with one subnet was the same](vpn-hides-the-router.md)
- [A waiting download is saved below the empty mount point of a new download directory](waiting-download-is-saved-below-an-empty-mount-point.md)
- [A download that waited for space hid its collection from lookups](waiting-download-takes-every-hit.md)
- [Waiting searches in six tabs delayed the page's wipe](waiting-searches-block-the-pages-wipe.md)
- [The wipe stops at a read-only disk](wipe-stops-at-a-read-only-disk.md)
- [The wipe waits a minute for a database transaction](wipe-waits-for-a-database-transaction.md)
- [A withdrawal counted as arrived before its new edition, which a full disk refused](withdrawal-arrives-without-its-edition.md)
- [A withdrawal during `catalog restore` stopped the deposit's thread for good](withdrawal-during-catalog-restore-deadlocks.md)
- [Sharing a directory again publishes a scheduled episode](withdrawal-ends-an-embargo.md)
- [A withdrawal misses a pinned file after its directory was renamed](withdrawal-misses-a-pinned-file-after-a-rename.md)
- [A withdrawal asks nothing about the earlier version that the catalog lists](withdrawal-misses-the-kept-earlier-version-in-the-catalog.md)
- [The withdrawal of a directory hides the pinned files of another](withdrawal-of-a-directory-hides-unrelated-pinned-files.md)
- [The withdrawal of a renamed directory withdraws its former path](withdrawal-of-a-renamed-directory-withdraws-its-former-path.md)
- [A withdrawal forgets the files that it could not hash in 20 s](withdrawal-stops-reading-after-its-timeout.md)
- [A withdrawal reaches the custodian only after a large acceptance is indexed](withdrawal-waits-for-a-stored-acceptance.md)
- [A withdrawn copy on a returning disk was deleted only when the publisher connected](withdrawn-copy-waits-on-returned-disk.md)
- [A restored catalog kept the name of a file that was renamed before it was shared again](restored-catalog-misses-a-rename.md)
- [A policed line moved to TCP that kept failing](policed-line-moves-to-failing-tcp.md)
- [A holder on a line of 64 kbit/s delivered almost nothing](line-of-64-kbit-delivers-almost-nothing.md)
- [A file that has moved to another share is left out](accept-withholds-a-file-that-moved-to-another-share.md)
- [A full disk refuses the lower quota that the status advises](full-mirror-disk-refuses-the-lower-quota-that-the-status-advises.md)
- [A hung disk keeps the wipe from the downloads on other disks](hung-download-stick-keeps-the-wipe-from-other-disks.md)
- [A missing episode of one programme takes the link of another offline](missing-episode-holds-back-the-redirect.md)
- [After a restart, or a pause and a resume, a long series completed no episode](pause-stops-a-series-from-completing.md)
- [A pinned file at a former custodian is reported as lost](pinned-file-at-a-former-custodian-is-reported-as-lost.md)
- [A restored custodian resumes a deposit that it had deleted](restore-resumes-a-deleted-deposit.md)
- [The wipe misses a trashed download after Delete](wipe-misses-a-trashed-download-after-delete.md)
- [A new passphrase undoes a withdrawal that a full disk had refused](added-passphrase-undoes-a-marked-withdrawal.md)
- [Belarusian dates were read as episode numbers](belarusian-dates-are-episode-numbers.md)
- [A kept earlier version keeps a name that the user ends later](catalog-keeps-the-old-name-of-a-kept-earlier-version.md)
- [A collection moved into a directory of the user's](collection-moves-into-an-own-directory.md)
- [A collection reported its progress dozens of times a second](collection-reports-progress-too-often.md)
- [One damaged byte in `passphrase.vesna` loses the whole node](damaged-master-key-loses-everything.md)
- [The disk suite hung until CI's limit](disk-suite-hung-in-bash.md)
- [Downloads stayed on a slow holder beside a fast one](downloads-stay-on-a-slow-holder.md)
- [An episode of two programmes was fetched twice](episode-of-two-programmes-is-fetched-twice.md)
- [Episodes were ordered by the day of the month](episodes-are-ordered-by-the-day-of-the-month.md)
- [The feed served an episode that `get` had retracted](feed-serves-a-retracted-episode.md)
- [The first day of a range was not found](first-day-of-a-range-is-not-found.md)
- [`get` never gave up without an online entry](get-never-gives-up-without-an-entry.md)
- [An HTTP proxy was reported as not running](http-proxy-is-reported-as-not-running.md)
- [An invite that was accepted while its inviter was off never connected](invite-accepted-while-the-inviter-is-off.md)
- [A link failed if it was signed again during its lookup](link-fails-if-signed-during-its-lookup.md)
- [Friends who had met on a local network forgot their public addresses](local-link-erases-public-addresses.md)
- [No list arrived over a route with a round trip above 4 s](long-name-is-never-downloaded-over-a-slow-route.md)
- [A long series on an idle, slow holder was never found](long-series-on-an-idle-slow-holder-is-never-found.md)
- [A friend who moved during an outage or a suspension was not found](moved-friend-is-lost-in-an-outage.md)
- [Two messages about being offline misled](offline-messages-mislead.md)
- [An own export was "signed by an unknown key"](own-export-has-an-unknown-key.md)
- [The page did not show a new publisher until it was reloaded](page-keeps-the-mark-of-a-publisher.md)
- [A played recording got nothing beside 200 other downloads](played-recording-starves.md)
- [The player stayed silent after its network had returned](player-stays-silent-after-a-lost-network.md)
- [The player took wrong times from the browser](player-takes-a-wrong-duration.md)
- [Checking and unchecking a scheduled episode in the preview cancels it](preview-cancels-a-scheduled-episode.md)
- [A redirect made a listener save the programme again](redirect-saves-a-programme-again.md)
- [After a relay's restart, a full line shed the downloads that it had carried](relay-restart-sheds-downloads.md)
- [A restart moved a listed episode among the retracted ones](restart-retracts-a-listed-episode.md)
- [After a restore on the same computer, an invite names the address behind the VPN](restore-forgets-the-interface-of-a-vpn.md)
- [Thousands of retries took most of a slow line](retries-fill-a-slow-line.md)
- [A clock that was wrong for the second time reset the quota](second-wrong-clock-resets-the-quota.md)
- [The unit of a program below an apostrophe was invalid](service-unit-with-an-apostrophe-is-invalid.md)
- [A provider's shared address was called public](shared-address-is-called-public.md)
- [Slow listeners locked a fast one out of an idle holder](slow-listeners-lock-out-a-fast-one.md)
- [A round trip of 2 s to the entry hid a holder's files](slow-proxy-hides-shared-files.md)
- [A stranger's redirect retracted a verified programme that was fetched by its hash link](stranger-redirect-retracts-a-hash-link.md)
- [A stranger's redirect took the directory of a verified programme](stranger-redirect-takes-a-directory.md)
- [Two copies of a friend used up the monthly quota](two-copies-of-a-friend-use-up-the-quota.md)
- [UPnP asked only the first connection of a router](upnp-asks-only-the-first-connection.md)
- [A weak relay passed no search over a link with a round trip of 1.3 s](weak-relay-behind-a-slow-link-passes-no-search.md)
- [After a restart, the withdrawal of a renamed directory leaves its pinned file public](withdrawal-misses-a-pinned-file-after-a-rename-and-a-restart.md)
- [The withdrawal of a new directory hides an unrelated pinned file](withdrawal-of-a-renamed-new-directory-hides-unrelated-pinned-files.md)
- [A writer in a container was taken for the writer of another file](writer-in-another-mount-namespace.md)
- [Unsaved serial numbers locked a node out (partly fixed)](unsaved-dial-serials-lock-a-node-out.md)
- [A node with a wrong clock found nothing through an entry that has no other friend](wrong-clock-finds-nothing-through-leaf-entry.md)
- [A line that was cut to 64 kbit/s stalled a running transfer](cut-line-stalls-a-running-transfer.md)
- [Download ahead got one episode a day once it was full](full-prefetch-gets-one-episode-a-day.md)
- [A restored custodian resumed a deposit that it had declined](restored-custodian-resumes-a-declined-deposit.md)
- [A passed trial of TCP was undone within a second](passed-trial-of-tcp-is-undone.md)
- [A source that has lost its keys was reported as a timeout](wiped-source-times-out.md)
- [A search whose query was lost was complete and empty](search-lost-at-entry-restart.md)
- [A holder missed searches while its entry changed](hits-lost-when-holders-entry-changes.md)
- [A holder missed searches while its entry's other friends were silent](silent-friend-of-an-entry-hides-a-holder.md)
- [Budgets omitted matches from complete lists](budgets-omit-matches-silently.md)
- [A download said `not_found` again while its holder was sending](backlog-repeats-not-found.md)
- [A backlog stranded the rest of a batch from a faster holder](backlog-strands-a-batch-from-a-faster-holder.md)
- [A backup in a share was offered](backup-in-a-share-is-offered.md)
- [A damaged or retagged episode failed every later `get`](changed-episode-fails-its-programme.md)
- [Continue lost the position in an unfinished MP3 file without a header](continue-loses-the-position-in-an-unfinished-vbr-download.md)
- [A copied identity was not noticed after a clock correction](copy-is-not-noticed-after-a-clock-correction.md)
- [A small download limit starved every friend but the active entry](download-limit-starves-other-friends.md)
- [A used-up quota cost more traffic than being online](exhausted-quota-costs-traffic.md)
- [Firefox ended a capture of an Ogg broadcast at once, and marked it](firefox-cannot-play-an-ogg-capture.md)
- [In Firefox, a seek in an MP3 file without a header ended it, and marked it](firefox-seek-marks-a-vbr-recording-as-listened.md)
- [A flood of queries with several matches silenced a fast holder](flood-of-several-matches-silences-a-fast-holder.md)
- [The `flooder` preset did not flood at its rate](flooder-preset-was-too-weak.md)
- [A query in the genitive plural missed its noun](genitive-plural-misses-its-noun.md)
- [A handshake failed for minutes on a small MTU](handshake-fails-on-a-small-mtu.md)
- [`mirror import` skipped a title that starts with an ellipsis](import-skips-a-title-with-an-ellipsis.md)
- [After a restore, an inner share inherited the withdrawals of other shares](inner-share-inherits-withdrawals-after-a-restore.md)
- [A line break cut the title of a link without a checksum](line-break-cuts-a-link-without-a-checksum.md)
- [A line stayed slow after its shaper was lifted](line-stays-slow-after-its-shaper-is-lifted.md)
- [Two links to one address exceeded the limit on handshakes](links-to-one-address-exceed-the-handshake-limit.md)
- [A stable link's lookup ended before its second query was answered](lookup-ends-before-its-second-query-is-answered.md)
- [In the manual's order, the first link could open nothing for a week](manual-order-delays-the-first-link.md)
- [A node that relays nothing received no beacon](metered-node-receives-no-beacon.md)
- [A moved collection lost its positions and marks](moved-collection-loses-its-positions.md)
- [An old disk was not answered after starts with a wrong clock](old-disk-is-not-answered-after-wrong-clocks.md)
- [After a lost disk, the custodian served the uncut version of a later correction](old-disk-undoes-a-correction-at-the-custodian.md)
- [The page's wipe waited for a passphrase change](page-wipe-waits-for-a-passphrase-change.md)
- [A phone started its sound by itself after a lock](phone-resumes-its-sound-after-a-lock.md)
- [The player moved seeks that Chromium would have made exactly](player-scales-seeks-that-the-browser-makes-exactly.md)
- [UDP that was policed to 500 kbit/s sometimes never moved to TCP](policed-udp-never-moves-to-tcp.md)
- [A policer with a large burst passed the trial of TCP](policer-with-a-large-burst-passes-the-trial.md)
- [A filter that resets connections got no label](reset-connections-get-no-filtered-label.md)
- [A restore over a stopped node dropped a withdrawal that its disk had refused](restore-drops-a-marked-withdrawal.md)
- [A restore dropped the purges and the downloads of the backup](restore-drops-purges-and-downloads-of-the-backup.md)
- [A restore over an older state dropped the custodian of the backup](restore-drops-the-custodian-of-the-backup.md)
- [A restore dropped the withdrawals of another database](restore-drops-the-withdrawals-of-another-database.md)
- [A restore over an older state kept the outdated secret of a friend](restore-keeps-the-outdated-secret-of-a-friend.md)
- [A restore over an older state returned a revoked key and an abandoned catalog](restore-over-an-older-state-returns-a-revoked-key.md)
- [A restore over an older state undid a postponed release time](restore-undoes-a-postponed-release-time.md)
- [A result was "also named" by its own name](result-is-also-named-by-its-own-name.md)
- [Scheduled episodes of a long programme exceeded the memory bound](scheduled-editions-exceed-memory-bound.md)
- [A search showed an edition of a revoked key as signed](search-shows-a-revoked-edition-as-signed.md)
- [A slow entry withheld every query from its clients](slow-entry-withholds-every-query.md)
- [A stream from a slow holder repeated its trial for ever](slow-stream-repeats-its-trial.md)
- [A standby entry could list its client's library](standby-entry-lists-the-library.md)
- [A stranger's redirect retracted a verified programme after its publisher changed keys](stranger-redirect-after-a-change-of-keys.md)
- [The unlisted code of mutual invites could take an entry vacancy](unlisted-invite-takes-an-entry-vacancy.md)
- [`friend verify` took typed digits for a refusal](verify-takes-digits-for-a-refusal.md)
- [The wipe during a passphrase change deleted no download](wipe-during-a-rewrite-deletes-no-download.md)
- [A file that was written under another name was offered unfinished](writer-under-another-file-name.md)
- [A wrong clock reset the quota of a month that had begun under a fast clock](wrong-clock-resets-a-quota-after-a-fast-clock.md)
- [Delete kept the position of a recording that a missing collection lists](delete-keeps-the-position-of-an-episode-of-a-missing-collection.md)
- [A played recording had a fifth of a slow line for its first seconds](played-recording-waits-for-its-trial.md)
- [A continued search was complete without the known publisher](continued-search-lacks-the-publisher.md)
- [A searcher adopted the wrong clock of its only friend](sole-friend-sets-a-wrong-clock.md)

## Ended in 0.3.0

Most of these were open or partly fixed in 0.2.1, and ended when [four rules replaced the inference](../why-inference-failed.md) that caused them. In some, the rule
makes the observed result the documented one: an edited file is pending, and a renamed directory is not followed.

- [An anthology took an episode from its series](anthology-takes-an-episode-from-its-series.md)
- [A publisher's catalog released the name of a file that was withdrawn before its release](catalog-releases-name-of-withdrawn-file.md)
- [A corrected clock removed absent downloads from the list](clock-correction-expires-absent-downloads.md)
- [A collection names a withdrawn recording that was retagged under a new name](collection-names-a-retagged-and-withdrawn-file.md)
- [A copy of a withdrawn Ogg or fragmented MP4 file with a gap was offered](damaged-copy-of-withdrawn-ogg-is-offered.md)
- [Deleting the last retracted episode ends the sharing of a collection](deleting-last-retracted-episode-ends-sharing.md)
- [After silent damage, `deposit stop` deletes the only intact copy](deposit-stop-deletes-only-intact-copy.md)
- [A download reported congestion after 40 s](download-stalls-on-congested-routes.md)
- [An edit of a withdrawn file is offered if it overwrites an offered file](edit-overwrites-an-offered-file.md)
- [An edited copy of a withdrawn file was offered](edited-copy-of-a-withdrawn-file-is-offered.md)
- [An edition that is withheld at a restore does not return](edition-withheld-at-restore-does-not-return.md)
- [A route through a retired fallback timed out after a restart](fallback-route-times-out-after-a-restart.md)
- [A former custodian keeps a file that was withdrawn while it was offline](former-custodian-keeps-a-withdrawn-file.md)
- [A full disk of deposits evicted the mirror's copies on another disk](full-deposit-disk-evicts-mirror-on-other-disk.md)
- [A restart on a full disk forgets the month's traffic](full-disk-forgets-traffic.md)
- [A stable link waited for a replaced edition](get-of-stable-link-waits-for-replaced-edition.md)
- [The mirror followed a new catalog with the old quota](mirror-follows-a-catalog-with-the-old-quota.md)
- [A mirror never copies a file that only its own library has](mirror-never-copies-own-library.md)
- [The library's model accepted either result for too long](model-accepts-either-result.md)
- [A moved collection keeps an absent path](moved-collection-keeps-absent-path.md)
- [A joined MP3 file that was offered before an upgrade is withheld when it moves](moved-joined-mp3-is-withheld-after-upgrade.md)
- [The next edition unshares an edited episode](next-edition-unshares-an-edited-episode.md)
- [A longer anthology with numbered names takes an episode](numbered-anthology-takes-episode-again.md)
- [A custodian of 0.2.0 halves the daily releases](old-custodian-halves-the-daily-releases.md)
- [`get --only DIRECTORY` skipped the rest of a directory](only-skips-the-rest-of-a-directory.md)
- [After `deposit stop`, the original of an edited file cannot be withdrawn](original-cannot-be-withdrawn-after-a-stop.md)
- [An original that replaced a download before the upgrade was deleted](original-that-replaced-a-download-before-the-upgrade-is-deleted.md)
- [Copying a shared file over a download unshares it](own-file-copied-over-a-download-is-unshared.md)
- [An own file that an earlier release had found was deleted](own-file-found-by-earlier-release-is-deleted.md)
- [A word that was searched every 4 s got incomplete lists](page-queries-make-a-word-common.md)
- [A restore in the page deleted friends' deposits and a newer publishing key](page-restore-deletes-deposits.md)
- [A past clock error stopped releases for 30 days](past-clock-error-stops-releases.md)
- [Punctuation cut or extended a stable link's title](punctuation-cuts-or-extends-a-stable-link.md)
- [`deposit release` right after `catalog add` and `catalog remove` leaves the edition waiting](release-skips-an-edition-after-a-removal.md)
- [`deposit release` skips a file that was just copied and deleted](release-skips-copied-file.md)
- [`share remove` of a renamed directory left its deleted files served](renamed-directory-keeps-missing-file-served.md)
- [A repeated jump of the clock pauses releases](repeated-clock-jump-pauses-releases.md)
- [A repeated `get --search` saved a series twice](repeated-get-search-saves-second-copies.md)
- [A redaction that was renamed at once left the original served](replaced-and-renamed-file-keeps-original-served.md)
- [New files in a moved share's place publish its hidden names](replaced-share-publishes-hidden-names.md)
- [A restarted mirror offered a withdrawn file again](restarted-mirror-offers-a-withdrawn-file.md)
- [A restore left a deleted file withheld](restore-withholds-a-deleted-file.md)
- [Deleting a download withheld the files that were retagged beside it](retag-beside-a-deleted-download-is-withheld.md)
- [Adding a removed share again offers a retag of an unreviewed file](retag-is-offered-after-whole-share-is-added-again.md)
- [Sharing a directory again offered an unreviewed file that was retagged just before the withdrawal](retag-just-before-withdrawal-is-offered-after-reshare.md)
- [A returning deposit disk released a postponed file early](returning-disk-releases-postponed-file.md)
- [A share lost its options if another directory took its path](rotated-share-publishes-hidden-names.md)
- [After a restore, `share remove` left deleted files served](share-remove-after-restore-keeps-missing-file-served.md)
- [A slow clock withholds a file that was deleted after its release](slow-clock-withholds-released-file.md)
- [A source with a full uplink exceeded the bound on memory](source-seals-too-far-ahead.md)
- [A stable link's request moved to an older edition](stable-link-moves-to-an-older-edition.md)
- [A stable link waited for a replaced edition beside a hash link](stable-link-waits-beside-a-hash-link.md)
- [A download without capacity showed no reason for 25 s](starved-download-shows-no-reason.md)
- [`deposit status` showed nothing pending while an original was still due](status-hides-pending-withholding.md)
- [Long tags split a series into several directories](tags-split-a-series.md)
- [A trashed subdirectory keeps a renamed collection from being followed](trashed-subdirectory-blocks-rename.md)
- [Sharing a directory that 0.2.0 withdrew offers its unreviewed files](unreviewed-file-withdrawn-before-upgrade-is-offered.md)
- [An upgrade silently ended a collection whose title is a hidden directory name](upgrade-ends-a-titled-collection.md)
- [The wipe keeps a download of 0.2.0 that was touched before the upgrade](wipe-keeps-a-touched-download-of-0-2-0.md)
- [The wipe keeps downloads that were restored without their times](wipe-keeps-restored-downloads.md)
- [The wipe left files below a disk that was mounted later](wipe-leaves-files-below-a-later-mount.md)
- [A withdrawn directory's copy in a public one offered its new files](withdrawn-directory-is-copied-into-a-public-one.md)
- [A withdrawn directory that was moved out at once got no sketches](withdrawn-directory-moved-out-gets-no-sketches.md)
- [A withdrawn original was offered over its accepted redaction](withdrawn-original-is-offered-over-its-accepted-redaction.md)

## Fixed by 0.2.1

- [A raw AAC file was read about 40 times for its duration](aac-file-is-read-forty-times.md)
- [A large batch of absent files was reported late](absent-batch-is-reported-late.md)
- [An unplugged disk deleted the offered edition](absent-disk-deletes-the-offered-edition.md)
- [A late-mounted disk split the backlog](absent-disk-splits-the-backlog.md)
- [A mirror erased a listed file after its disk was absent](absent-disk-unlists-retained-shard.md)
- [`start` created an absent mount point](absent-mount-point-is-created.md)
- [Accepting took the first of two codes](accept-takes-the-first-of-two-codes.md)
- [A change of address sent no beacon](address-change-sends-no-beacon.md)
- [An adopted edition was released without its episodes](adopted-edition-does-not-wait-for-members.md)
- [Delete with all copies deleted an edit](all-copies-deletes-file-with-other-content.md)
- [Delete missed a copy that was not indexed yet](all-copies-misses-unindexed-copy.md)
- [`download delete --all-copies` skipped the custodian's copy of a deleted original](all-copies-skips-missing-deposited-file.md)
- [Delete with all copies left an absent own file shared](all-copies-skips-own-file-on-absent-disk.md)
- [A damaged file kept its signed name](altered-file-keeps-signed-name.md)
- [The header of an APE tag was read as an ID3v1 tag](ape-header-is-read-as-id3v1.md)
- [An APEv2 tag withheld an accepted cut](ape-tag-withholds-accepted-cut.md)
- [The API ignored a mistyped field](api-ignores-a-mistyped-field.md)
- [A backup hid the loss of the proxy](backup-drops-lost-proxy-guard.md)
- [A backup lacked the custodian after the loss of one file](backup-ignores-second-custodian-file.md)
- [A batch reported the files of an online holder as not found](batch-reports-online-holder-as-not-found.md)
- [After a break, a download waited behind every queued one](broken-download-is-queued-last.md)
- [A relay that fell behind exceeded the bound on memory](busy-relay-exceeds-memory-bound.md)
- [CAF and RF64 files passed as clean MPEG audio](caf-and-rf64-pass-as-clean-mpeg.md)
- [A deposit kept a catalog's edition that a removal had just replaced](catalog-edition-gets-the-removal-count-of-its-successor.md)
- [`catalog restore` undid the edition that waited at the custodian](catalog-restore-ignores-waiting-edition.md)
- [A change of custodian dropped the offered edition](change-of-custodian-drops-offered-edition.md)
- [A changed title ended the stable link](changed-title-ends-stable-link.md)
- [The checker excused false breaks, and no test applied its timed rules](checker-excuses-false-breaks.md)
- [Files with only a title and artists were withheld](clean-tags-are-withheld-as-hidden-names.md)
- [Correcting a clock released embargoed files](clock-correction-releases-embargoed-files.md)
- [Closing a dialog promoted a fallback entry](closed-dialog-promotes-a-fallback-entry.md)
- [A closed tab left the download of a replaced edition waiting](closed-tab-leaves-replaced-edition-waiting.md)
- [`collection create` left out a download with status 0](collection-create-omits-downloads-with-status-0.md)
- [The wipe did not find a collection that was moved down and back](collection-moved-back-is-lost-to-the-wipe.md)
- [A collection named a file that was renamed, edited and withdrawn](collection-names-a-renamed-edited-and-withdrawn-file.md)
- [`collection create` missed withheld files beyond the first 2,000](collection-omits-silently-beyond-2000-withheld-files.md)
- [`collection remove` left the released edition of a renamed directory](collection-remove-after-rename-leaves-edition.md)
- [A collection could test what was just searched for](collection-tests-recent-searches.md)
- [A collection's title kept hidden directory names](collection-title-keeps-hidden-directory-names.md)
- [A command skipped the quiet period for its whole share](command-skips-quiet-period-of-whole-share.md)
- [A common limit on results cut concurrent searches short](common-limit-truncates-searches.md)
- [A crash repeated the moves of a completed edition](completed-edition-repeats-moves.md)
- [A continuation took over another client's search](concurrent-search-makes-get-search-omit-files.md)
- [A confirmed friendship expired with its invite](confirmed-friendship-expires-with-the-invite.md)
- [A confirmed setting lost to an earlier edit of the file](confirmed-setting-is-not-saved-after-an-edit.md)
- [A download behind a congested relay was reported as not found](congested-download-is-not-found-after-a-restart.md)
- [`search --more` printed an earlier page again](continuation-repeats-changed-results.md)
- [A converted cover and the tags of a joined part were not flagged](converted-cover-and-joined-tags-are-not-flagged.md)
- [A converted title of short Russian words was garbled](converted-short-russian-title-is-garbled.md)
- [A copy of an identity with a fast clock locked the original out](copied-identity-with-a-fast-clock-is-not-noticed.md)
- [Copies of popular episodes displaced rare ones](copies-displace-rare-episodes.md)
- [Copies of retagged downloads were offered](copies-of-retagged-downloads-are-offered.md)
- [A copy below the mount point kept its former name](copy-below-the-mount-point-misses-a-rename.md)
- [A fault of the disk changed the generations of a mirror's copies](copy-changes-its-generation.md)
- [A withdrawn copy that was edited in its quiet period was offered](copy-edited-in-the-share-is-offered.md)
- [A copy in another share dropped the earlier waiting editions](copy-in-another-share-drops-earlier-waiting-editions.md)
- [The correction of a duplicated episode was skipped](correction-of-duplicate-is-skipped.md)
- [A copy below the mount point of `deposits/` outlived its withdrawal](covered-deposit-copy-outlives-withdrawal.md)
- [A crash right after a release withheld released files that were then deleted](crash-after-release-withholds-released-files.md)
- [A crash just after a request fetched a deleted file again](crash-after-request-fetches-deleted-file.md)
- [The current edition named a file that `deposit withdraw` had deleted](current-edition-names-withdrawn-missing-file.md)
- [A change of custodian after a restore deleted the released edition](custodian-change-loses-adopted-edition.md)
- [A custodian kept a file that was withdrawn directly after a rename](custodian-keeps-a-renamed-and-withdrawn-file.md)
- [A cut during a lookup verified a revoked edition](cut-during-lookup-verifies-revoked-edition.md)
- [An ID3v1 title that was cut inside a character withheld its file](cut-id3v1-title-is-flagged.md)
- [A hit's cut removed the word that had matched](cut-tag-loses-the-matched-word.md)
- [A damaged link beside a valid one was skipped](damaged-link-beside-a-valid-one-is-skipped.md)
- [A damaged list kept the wipe from deleting any download](damaged-list-stops-the-wipe.md)
- [A damaged lock file, or a lost identity file, let `init` delete everything](damaged-lock-file-destroys-identity.md)
- [A mirror did not fetch a damaged copy again](damaged-mirror-copy-is-not-fetched-again.md)
- [A data directory that moved at the upgrade lost its downloads](data-directory-moved-at-the-upgrade-loses-its-downloads.md)
- [Delete destroyed files that its dialog listed as staying](delete-dialog-omits-hidden-files.md)
- [Delete with all copies deleted the user's own original](delete-removes-own-original.md)
- [A collection stayed listed after its directory was deleted](deleted-collection-directory-keeps-title.md)
- [A deleted collection returned through an earlier request](deleted-collection-returns-through-a-replaced-request.md)
- [A deleted collection sometimes stayed listed](deleted-collection-stays-listed.md)
- [A deleted deposit was reported as never agreed](deleted-deposit-is-reported-as-never-agreed.md)
- [A deleted directory still declined its episodes](deleted-directory-declines-episodes.md)
- [A deleted download directory blocked an edition](deleted-download-directory-blocks-edition.md)
- [A deleted download directory failed the next edition](deleted-download-directory-fails-the-next-edition.md)
- [A deleted download left its marks after a copy was shared](deleted-download-leaves-its-sketch-after-an-approved-copy.md)
- [A deleted download stayed named as a missing share](deleted-download-stays-named-as-a-share.md)
- [A deleted download withheld an older file of the same name](deleted-download-withholds-a-namesake.md)
- [Deleting the last episode made the next edition fetch all](deleted-episodes-are-fetched-again.md)
- [A deleted file on a renumbered disk was never purged](deleted-file-on-renumbered-disk-is-never-purged.md)
- [A deleted share blocked the backlog](deleted-share-blocks-the-backlog.md)
- [A share of a deleted directory offered a stranger's collection](deleted-share-offers-strangers-collection.md)
- [A deleted single-file share was released](deleted-single-file-share-is-released.md)
- [Deleting a download released its unreviewed edit](deleting-a-download-releases-its-unreviewed-edit.md)
- [Deleting a retracted entry deleted a current episode](deleting-retracted-entry-deletes-other-episode.md)
- [Deleting a download released an edit of it that was not read yet](deletion-releases-an-unread-edit-of-a-download.md)
- [A deposit disk that returned after 30 days served withdrawn files](deposit-disk-returns-after-30-days.md)
- [The deposit model was slow, and test processes could share a port](deposit-model-is-slow-and-ports-clash.md)
- [Files that were shared after `deposit release` skipped the schedule](deposit-release-includes-files-added-later.md)
- [`deposit request` withheld a public edition](deposit-request-withholds-a-public-edition.md)
- [`deposit stop` deleted an only copy that no scan had missed yet](deposit-stop-before-scan-deletes-only-copy.md)
- [`deposit stop` published a withheld catalog](deposit-stop-publishes-withheld-catalog.md)
- [`deposit stop` published a withheld edition](deposit-stop-publishes-withheld-edition.md)
- [`deposit withdraw` succeeded on a full disk, and a restart undid it](deposit-withdraw-on-full-disk-is-lost.md)
- [A depositor renamed another's file](depositor-renames-file-of-another.md)
- [A depositor's mirror served her own recording](depositor-with-mirror-serves-its-own-recording.md)
- [Dials exceeded the upload limit](dials-exceed-the-upload-limit.md)
- [A displaced episode kept its numbered name](displaced-episode-keeps-its-numbered-name.md)
- [The documents contradicted each other](documents-contradict-each-other.md)
- [`download delete` deleted the custodian's copy without `--all-copies`](download-delete-destroys-deposited-copy.md)
- [Delete started to offer a file](download-delete-starts-offering-the-file.md)
- [An edit that kept a backup was offered](download-edited-with-backup-is-offered.md)
- [`download list WORD` missed the name that it lists](download-filter-misses-saved-name.md)
- [A path that is not Unicode broke the list of downloads](download-moved-to-non-utf8-path-breaks-list.md)
- [A download completed below the mount point of an absent disk](download-saved-below-unmounted-disk.md)
- [A download stalled for up to 32 s after its link had moved to TCP](download-stalls-after-the-move-to-tcp.md)
- [Delete and the wipe left episodes behind a symbolic link](downloads-behind-a-symbolic-link-count-as-own.md)
- [Downloads resumed late after a relay's reboot](downloads-resume-late-after-a-relay-reboot.md)
- [`catalog restore --drop-missing` made mirrors delete copies that no command named](drop-missing-deletes-copies-of-offline-mirror.md)
- [A dropped path of a waiting request failed another `get`](dropped-path-fails-another-get.md)
- [A friend was online before its address was stored](early-backup-lacks-the-address.md)
- [An edit after a restore left the old version served](edit-after-restore-keeps-old-version-served.md)
- [An edit after an undone withdrawal made a collection outdated](edit-after-undone-withdrawal-ends-collection.md)
- [An edit between a restore and the new share left the old version served](edit-before-resharing-keeps-old-version-served.md)
- [Any edit deleted the custodian's version](edit-deletes-deposited-version.md)
- [Sharing a withdrawn directory again offered an edit of a file that stayed withdrawn](edit-is-offered-in-a-directory-that-is-shared-again.md)
- [An edit that was moved back counted as the intact episode](edit-moved-back-is-listed-as-intact-episode.md)
- [The old version stayed served if the new one was not offered](edit-that-adds-a-comment-keeps-old-version-served.md)
- [The old version stayed served if its path was not UTF-8](edited-file-with-8-bit-name-keeps-old-version-served.md)
- [An edition discarded the name of a retagged episode](edition-discards-the-names-of-retagged-episodes.md)
- [An edition took the user's name from an edit](edition-renames-users-renamed-edit.md)
- [An edition took an episode out of the user's library](edition-takes-episode-out-of-own-library.md)
- [An edition that replaced every file ended the sharing of its collection](edition-that-replaces-every-file-ends-sharing.md)
- [An empty restrictions.vesna passed the export and the wipe](empty-restrictions-pass-backup-and-wipe.md)
- [An encoded or wrapped damaged link was skipped](encoded-or-wrapped-link-is-skipped.md)
- [Ending one deposit destroyed the key of the others](ending-one-deposit-destroys-key-of-others.md)
- [An edit that kept a backup kept its signed name](episode-edited-with-backup-keeps-signed-name.md)
- [Excluding a symbolic link withdrew its target, with status 0](excluded-symbolic-link-withdraws-its-target.md)
- [An exclusion in another letter case was ignored](exclusion-in-other-letter-case-is-ignored.md)
- [After a remount of exFAT, Delete removed another download](exfat-remount-deletes-another-download.md)
- [After a remount, files of one size and time swapped their contents](exfat-remount-swaps-names.md)
- [After a remount, another file was taken for a withdrawn one](exfat-remount-withdraws-another-file.md)
- [An expired invite worked again after the clock went back](expired-invite-works-after-the-clock-goes-back.md)
- [A disk that returned after 30 days served a withdrawn file](expired-substitute-misses-a-withdrawal.md)
- [An exported backup or key was absent after a power loss](exported-backup-lost-at-power-loss.md)
- [A failed export let a redirect erase the only key](failed-key-export-lets-redirect-erase-the-key.md)
- [A failed lookup counted as a check of a listing](failed-lookup-verifies-a-listing.md)
- [A file that moved to another disk was deleted and waited for a release again](file-moved-to-another-share-is-deleted-and-sent-again.md)
- [The first scan after an upgrade offered an edited download](first-scan-after-an-upgrade-offers-an-edited-download.md)
- [A full disk hid a revocation from a follower](follower-misses-revocation-on-full-disk.md)
- [A former custodian deleted a file that the publisher had lost after the command](former-custodian-deletes-a-file-lost-after-the-command.md)
- [Without a ledger, a former custodian did not delete files that had returned](former-deposit-is-not-reviewed-without-a-ledger.md)
- [A second request for a found file answered `not_found`](found-file-is-not-copied-before-it-is-hashed.md)
- [`friend restore` hung a script, and then skipped its question behind `runuser`](friend-restore-hangs-a-script.md)
- [A full deposit released an edition before its episodes](full-deposit-releases-edition-before-its-episodes.md)
- [A full destination blocked the same file elsewhere](full-destination-blocks-other-destination.md)
- [A full disk caused a second batch](full-disk-at-release-time-releases-second-batch.md)
- [A full disk stranded a download from the own mirror](full-disk-strands-download-from-own-mirror.md)
- [A mirror of the planned size dropped listed files](full-size-mirror-drops-listed-files.md)
- [`get` printed a directory that did not exist](get-exits-0-for-deleted-collection.md)
- [`get` took another request's completion for its own](get-exits-0-on-stale-completion-event.md)
- [`get` exited with 0 without its episode](get-exits-0-without-its-episode-after-a-successor.md)
- [`get -` fetched only the first hash of a line](get-from-stdin-omits-hashes.md)
- [`get` never ended while the only entry kept restarting](get-never-ends-while-the-only-entry-restarts.md)
- [`get --only` failed although it had saved its file](get-only-fails-after-cancel.md)
- [A stable link printed a directory that was moved](get-prints-an-absent-directory.md)
- [`get` printed a directory that a retraction had removed](get-prints-directory-that-retraction-removed.md)
- [`get --search` gave false reasons for an unconfirmed list](get-search-omits-a-busy-holder-from-its-reasons.md)
- [`get --search` left out a match silently](get-search-omits-files-with-cut-text.md)
- [`get` accepted an episode that it knew to be damaged](get-stable-link-accepts-damaged-episode.md)
- [`get --wait` gave up on a stable link](get-wait-gives-up-on-stable-link.md)
- [A hard link to a withdrawn file could not be shared](hard-link-of-a-withdrawn-file-cannot-be-shared.md)
- [A hash link completed with another edition](hash-link-completes-with-another-edition.md)
- [A cut at the start of a large withdrawn recording was offered](head-cut-of-a-withdrawn-recording-above-256-mib-is-offered.md)
- [The word `Vesna:` before a list of hashes hid all but the first](heading-hides-bare-hashes.md)
- [A missing file kept directory names that its share had hidden](hidden-directory-name-stays-at-custodian.md)
- [A waiting collection released hidden directory names](hidden-directory-names-are-released.md)
- [Hiding directory names deleted the released edition](hidden-names-delete-the-released-edition.md)
- [Friends' host names reached DNS when they must not](host-names-reach-dns.md)
- [An ID3v1 tag behind another format was not flagged](id3v1-behind-other-formats-is-not-flagged.md)
- [A relay kept the time of a link's last hit](idle-link-keeps-hit-budget.md)
- [A user's file named `*.vesna` in a data directory was deleted](import-deletes-the-backup-file.md)
- [A port alone dropped the listen address](import-with-port-drops-listen-address.md)
- [A restore turned IPv6 on](import-with-port-enables-ipv6.md)
- [Inferred paths of missing files erased their directory names, or withheld them](inferred-origins-change-other-files.md)
- [Invites missed the interface of a short or early link](interfaces-of-links-were-sampled-too-rarely.md)
- [An interrupted `deposit recover` left a hidden copy that the wipe missed](interrupted-recover-leaves-hidden-plaintext.md)
- [An interrupted wipe lost its list of downloads](interrupted-wipe-loses-its-list.md)
- [An invite after a VPN's start named the observed home address](invite-after-vpn-start-names-the-observed-address.md)
- [An invite named the home address behind a VPN](invite-names-the-home-address-behind-a-vpn.md)
- [`friend invite` said that it named an empty address](invite-notice-names-empty-address.md)
- [An invite survived a step of the clock at a restart](invite-survives-clock-step-at-restart.md)
- [An invite had no address once the default route was gone](invite-without-default-route-has-no-address.md)
- [IPsec on an IPv6-only line published the real address](ipsec-on-an-ipv6-line-publishes-the-real-address.md)
- [A kill after a change of custodian took back every release](kill-after-change-of-custodian-unreleases-archive.md)
- [A kill just before the rename lost a download](kill-before-rename-loses-download.md)
- [Some pictures in WMA and Ogg were not flagged](large-picture-is-not-flagged.md)
- [A larger quota released waiting files at once](larger-quota-releases-waiting-files.md)
- [A custodian's disk that was mounted late served the old version of an edited file](late-deposit-disk-serves-edited-version.md)
- [Copies on a disk that was mounted late were ignored](late-mounted-mirror-ignores-its-copies.md)
- [A later `--only` narrowed a waiting `get`](later-only-narrows-running-get.md)
- [A line break cut a stable link's title](line-break-cuts-stable-link.md)
- [A link's name was cut, or joined with the next word](link-name-is-cut-or-joined.md)
- [Lock left the terminal open](lock-leaves-the-terminal-open.md)
- [A locked node opened once its passphrase files were moved away](lock-opens-without-the-passphrase.md)
- [The login entry could be in the wrong directory, or empty](login-entry-ignores-xdg-config-home.md)
- [A login began a new set-up below an unmounted disk](login-sets-up-below-unmounted-disk.md)
- [A long list exceeded the limit on a request](long-list-exceeds-the-body-limit.md)
- [A configuration without the quota destroyed the mirror](lost-configuration-destroys-mirror-copies.md)
- [A lost ledger forgot a pending withdrawal](lost-ledger-forgets-pending-withdrawal.md)
- [Starting without the list deleted the partial downloads](lost-list-deletes-partial-downloads.md)
- [A mirror that lost its state deleted listed copies, and took an old edition for a file](lost-mirror-state-unlists-listed-copies.md)
- [A lost list of shares deleted the whole deposit](lost-share-list-deletes-the-whole-deposit.md)
- [The port mapping of a listen address outlived a VPN's start](mapping-with-listen-address-outlives-vpn-start.md)
- [The mirror's card was wrong after a lower quota, and ignored an emptied link](mirror-card-is-stale-after-lower-quota.md)
- [A mirror's copies did not give way to a large deposited file](mirror-copies-do-not-give-way-to-large-deposited-file.md)
- [A mirror did not repeat a change that its disk had refused](mirror-does-not-repeat-failed-change.md)
- [A mirror hid the only edition of a collection](mirror-hides-its-only-edition.md)
- [A restart after a read-only disk cost a mirror its catalog](mirror-loses-catalog-after-read-only-disk.md)
- [A mirror offered a hidden, withdrawn file again](mirror-offers-hidden-file-again.md)
- [A purge reported a deletion that did not happen](mirror-purge-reports-success-on-read-only-disk.md)
- [A mistyped `--only` failed a completed collection](mistyped-only-fails-collection.md)
- [A custodian's disk that was once empty got no withdrawal from its absence](mounted-deposit-disk-counts-as-substitute.md)
- [A moved collection took its new parent as its directory](moved-collection-takes-over-its-new-parent.md)
- [The rest of an edition stalled after the data directory had moved](moved-data-directory-stalls-rest-of-edition.md)
- [Mutual invites dropped the host name](mutual-invites-drop-the-host-name.md)
- [Names in copyright notices and in MP4 boxes were not flagged](names-in-other-fields-are-not-flagged.md)
- [A neighbor's report published the address behind a VPN](neighbor-publishes-the-address-behind-a-vpn.md)
- [A new edition after a restore deleted the waiting editions](new-edition-after-restore-deletes-waiting-editions.md)
- [A new episode was offered after all others were withdrawn](new-edition-is-offered-after-all-episodes-were-withdrawn.md)
- [New episodes under a reused name were never fetched](new-episode-under-reused-name-is-never-fetched.md)
- [`get` said that nobody has a file just as an entry connected](new-links-hasten-not-found.md)
- [A new private address removed the public one from invites](new-local-address-drops-the-public-one.md)
- [A new offer made a download of 12702c6 undeletable](new-offer-makes-old-download-undeletable.md)
- [New serials of files that did not fit defeated a release and a withdrawal](new-serials-of-files-that-did-not-fit.md)
- [Sharing again published a file that was withheld for its location](new-share-accepts-withheld-file.md)
- [A newer edition failed a running `get`](newer-edition-fails-a-running-get.md)
- [A nightly edition was never released](nightly-edition-is-never-released.md)
- [An offered copy was reported as left out](offered-copy-is-reported-as-left-out.md)
- [Asking for more while offline discarded a search](offline-continuation-discards-search.md)
- [Download all omitted rows after Find more had waited for an entry](offline-continuation-restarts-the-search.md)
- [A declined mirror kept the catalog of an old backup](old-backup-keeps-declined-catalog.md)
- [An old disk deleted the deposit at a custodian that was chosen again](old-disk-deletes-deposit-of-returned-custodian.md)
- [A former custodian's old disk served an ended deposit for good](old-disk-revives-an-ended-deposit.md)
- [A new shard displaced a listed copy](old-maintainer-displaces-listed-copy.md)
- [A publisher's old disk released embargoed files as a backlog](old-publisher-disk-reopens-backlog.md)
- [One damaged chunk deleted the only copy](one-damaged-chunk-deletes-the-only-copy.md)
- [One friend could suppress the errors of all circuits at a relay](one-friend-suppresses-errors.md)
- [One vanished copy blocked every release](one-vanished-copy-blocks-all-releases.md)
- [A correction that `--only` had skipped was never fetched](only-skips-correction.md)
- [The original of a redacted episode was offered](original-of-a-redacted-episode-is-offered.md)
- [A withdrawn original was offered over its accepted cut in another container](original-returns-in-another-container.md)
- [An original with a download's inode number was deleted](original-with-a-reused-inode-is-deleted.md)
- [Another file kept a signed name](other-file-keeps-signed-name.md)
- [`..` after an absent directory passed the guard on the node's directories](output-path-reaches-the-data-directory.md)
- [A directory that cannot be created was accepted](overlong-download-directory-is-accepted.md)
- [A mirror did not repair the damage that its own user had read](own-fetch-does-not-repair-damaged-copy.md)
- [An original that had replaced its duplicate was deleted](own-file-moved-over-download-is-deleted.md)
- [A node's mirror served a file that its user had withdrawn](own-mirror-serves-withdrawn-library-file.md)
- [A node's own requests broke its circuits as congested](own-opens-break-circuits.md)
- [The page could not restore a backup above 500 kB](page-cannot-restore-a-large-backup.md)
- [The page fetched another episode than the clicked one](page-downloads-another-episode-after-renumbering.md)
- [The page blamed itself for a long list of links](page-refuses-a-long-pasted-list.md)
- [A paged list was empty after it shrank](paged-list-is-empty-after-it-shrinks.md)
- [Encrypted downloads waited for each other on a nearly full disk](passphrase-downloads-deadlock-on-full-disk.md)
- [Setting a passphrase published the next signing time](passphrase-exposes-signing-time.md)
- [Adding a passphrase still failed after its commit on a small disk](passphrase-fills-holes-of-partial-and-locks-out.md)
- [Adding a passphrase hid a lost file, and concurrent changes were all confirmed](passphrase-hides-lost-files-and-races.md)
- [Adding a passphrase locked out a node with a subdirectory on another disk](passphrase-with-partial-on-other-disk-locks-out.md)
- [A clock that was once ahead defeated the recovery after an arrest](past-clock-error-defeats-later-redirect.md)
- [The rest of a pasted message was run by the shell](pasted-message-reaches-shell-history.md)
- [A search never continued after a pause of its node](paused-search-never-continues.md)
- [The player called a downloaded `.weba` episode missing](player-skips-weba.md)
- [Three faults of port mapping](port-mapping-faults.md)
- [A collision of prefixes left withdrawn files without a sketch](prefix-collision-leaves-withdrawn-files-without-a-sketch.md)
- [The preview and the share differed for copies and renamed files](preview-differs-from-share.md)
- [The preview took an edit of the same size for a copy](preview-takes-edit-for-copy.md)
- [A proxy dialed only once a minute](proxy-redials-only-once-a-minute.md)
- [A confirmed setting was lost at a power loss](proxy-setting-lost-at-power-loss.md)
- [`mirror purge` skipped an unknown hash in a list, and exited with 0](purge-skips-unknown-hash.md)
- [A purged file was copied again](purged-file-is-copied-again-after-restore.md)
- [Purged unlisted copies returned after a power loss](purged-unlisted-copies-return-after-power-loss.md)
- [A queued edition named an episode that was taken back](queued-edition-names-episode-taken-back.md)
- [A quota of 0 in the configuration left the catalog followed](quota-zero-in-configuration-keeps-following-catalog.md)
- [A restart left another episode under a signed name](random-editions.md)
- [A read-only custodian confirmed a withdrawal](read-only-custodian-confirms-withdrawal-and-serves-again.md)
- [A node that started on a read-only disk had no copies](read-only-disk-serves-no-copy.md)
- [A mirror on a read-only disk offered a withdrawn file](read-only-mirror-offers-withdrawn-file.md)
- [`deposit recover` into a share published a withheld original](recover-into-share-serves-withheld-original.md)
- [A redirect was released without its edition](redirect-is-released-without-its-edition.md)
- [A collection returned under a redirected key](redirect-skips-suspended-collection.md)
- [A redirect through a custodian broke the stable link for a day](redirect-through-custodian-breaks-stable-link.md)
- [A custodian that was refilled skipped an overdue release](refilled-custodian-skips-overdue-release.md)
- [A friend that was refused as an entry became one](refused-entry-returns.md)
- [A refused refill withheld a released file](refused-refill-withholds-released-file.md)
- [`deposit release` published a file that was just deleted or replaced](release-publishes-just-deleted-file.md)
- [A released edition kept hidden directory names](released-edition-keeps-hidden-directory-names.md)
- [A released file was withheld when its publisher deleted her copy](released-file-is-withheld-after-offline-deletion.md)
- [A relisted episode stayed in the directory for retracted files](relisted-episode-stays-retracted.md)
- [A removal after a rename withdrew only 1,000 files](removal-after-a-rename-stops-at-1000-files.md)
- [`get` never fetched the rest of a cancelled and removed collection](removed-collection-never-fetches-cancelled-files.md)
- [A removed collection was served again with its next edition](removed-collection-returns-with-next-edition.md)
- [After a restore, a waiting collection published the old name of a renamed file](rename-after-restore-releases-old-name.md)
- [A rename moved a waiting file to the end of the schedule](rename-postpones-waiting-file.md)
- [A rename to the same sanitized name added a number](rename-to-same-sanitized-name-adds-number.md)
- [The old version stayed served if a file was edited and renamed between two scans](renamed-and-edited-file-keeps-old-version-served.md)
- [A collection did not follow its renamed directory](renamed-collection-directory-is-not-followed.md)
- [Renaming the data directory lost the downloads in it](renamed-data-directory-loses-downloads.md)
- [Renaming a collection's directory deleted its offered edition](renamed-directory-drops-offered-edition.md)
- [A renamed episode was reported as changed](renamed-episode-is-reported-as-changed.md)
- [An episode kept the signed name of another](renamed-episode-keeps-another-signed-name.md)
- [A renamed withdrawn directory offered its new files on exFAT](renamed-exclusion-on-exfat-offers-new-files.md)
- [A renamed share inside another lost its options](renamed-inner-share-loses-its-restrictions.md)
- [A file that was renamed after its release kept an edition withheld](renamed-released-file-keeps-edition-withheld.md)
- [Renumbering downloads made the node forget one](renumbered-download-is-forgotten.md)
- [A repeated `get` saved a second copy](repeated-get-saves-second-copy.md)
- [A repeated request skipped lost episodes after a restart](repeated-get-skips-lost-episodes.md)
- [A repeated hash link fetched deleted episodes](repeated-hash-link-fetches-declined-episodes.md)
- [A repeated click or key activated another control](repeated-input-activates-another-control.md)
- [A repeated removal hid a failed save](repeated-removal-hides-a-failed-save.md)
- [A repeated withdrawal left an approved copy offered](repeated-withdrawal-keeps-offering-the-same-content.md)
- [A download from a replaced edition never ended](replaced-edition-download-never-ends.md)
- [A replaced request lost its selection](replaced-request-loses-its-selection.md)
- [Replayed datagrams used up the monthly quota](replayed-datagrams-exhaust-the-quota.md)
- [A second request after an early backup ended a deposit that the node had never listed](request-after-early-backup-deletes-unseen-deposit.md)
- [Returning to an existing deposit deleted its files](request-after-old-backup-deletes-only-copies.md)
- [A request during an unmount was saved on the system disk](request-during-unmount-saves-below-mount-point.md)
- [Saving a withheld file anew offered it](resaved-file-loses-its-restriction.md)
- [A withdrawn file that an editor saved under a new name was offered](resaved-withdrawn-file-is-offered.md)
- [A resaved withdrawn file was offered if another had its name](resaved-withdrawn-file-with-a-namesake-is-offered.md)
- [A recorded withdrawal deleted a file that was shared again](reshared-file-restarts-its-transfer.md)
- [Sharing a subdirectory after a restore withheld its waiting collection](reshared-subdirectory-withholds-waiting-collection.md)
- [A restart dropped a request after the list was lost](restart-drops-request-after-lost-list.md)
- [A restart during an edition's renames numbered the files](restart-during-edition-renames-misnames-files.md)
- [A restart during the lookup marked a revoked edition as verified](restart-marks-revoked-edition-verified.md)
- [A restart deleted a catalog's shards at the custodian](restart-withdraws-deposited-catalog-shards.md)
- [A restore after starts with a reset clock was locked out](restore-after-clock-resets-is-locked-out.md)
- [A restore brought back a removed entry without a word](restore-brings-back-a-removed-entry.md)
- [A restored revocation was dropped at the next change of a follow](restore-drops-revocation-of-followed-link.md)
- [A restore forgot `deposit stop`](restore-forgets-deposit-stop.md)
- [A restore forgot revocations](restore-forgets-revocation.md)
- [A restore forgot pending withdrawals](restore-forgets-share-removal.md)
- [A restore turned serving on again, and lifted limits](restore-gives-back-consent.md)
- [After a restore, a returning deposit disk released files out of order](restore-reorders-files-on-a-returning-disk.md)
- [After a restore, requests replaced each other](restore-resets-request-ids.md)
- [A restore brought back a removed address and an abandoned catalog](restore-returns-to-abandoned-address-and-catalog.md)
- [A restore brought back `--all-files`, and forgot hidden directory names](restore-revives-all-files-option.md)
- [A restore destroyed the old identity before it noticed that it could not start](restore-with-busy-port.md)
- [A restore withheld every released collection if any file had been left out](restore-withholds-all-released-collections.md)
- [A restore withheld an accepted edit again](restore-withholds-an-accepted-edit-again.md)
- [After a restore, a new file withheld unrelated recordings, and an edit in a shared subdirectory did not withhold its old version](restore-withholds-unrelated-recordings-of-equal-name.md)
- [A restored catalog did not return the copies of retained shards](restored-catalog-does-not-return-hidden-copies.md)
- [A restored custodian released a second batch for one release time](restored-custodian-releases-extra-batch.md)
- [A damaged file needed a review after it was deleted and restored](restored-damaged-file-is-unreviewed.md)
- [A restored download became an own file](restored-download-becomes-own-file.md)
- [A publisher that was restored while the custodian's disk was absent trusted an empty list](restored-edit-is-lost-while-deposit-disk-is-absent.md)
- [After a restore, an edition showed a directory that was renamed and hidden](restored-edition-shows-renamed-directory.md)
- [After a restore, an edition with a missing member did not return with its names](restored-edition-with-missing-member-stays-withheld.md)
- [After a restore, a former custodian went on serving a withdrawn file](restored-former-custodian-serves-withdrawn-file.md)
- [A restored publisher could not withdraw an excluded file](restored-publisher-cannot-withdraw-excluded-file.md)
- [After a restore, the stable link went on naming a withdrawn file](restored-publisher-leaves-collection-that-names-withdrawn-file.md)
- [`init` and `backup import` could leave an identity without its settings](restored-settings-lost-at-power-loss.md)
- [`deposit withdraw --missing` withdrew nothing while the list was lost](restored-withdraw-missing-withdraws-nothing.md)
- [A custodian that woke from sleep released a deleted file](resumed-custodian-releases-before-withdrawals.md)
- [A resumed shard excused an operation from before its outage](resumed-shard-excuses-an-earlier-operation.md)
- [A retag of a withdrawn file with short Ogg pages or MP4 fragments was offered](retag-of-short-ogg-pages-is-offered.md)
- [Sharing a withdrawn directory again offered a retag of an unreviewed file](retag-of-unreviewed-file-is-offered-after-reshare.md)
- [A retag or a cut of a withdrawn WebM or WMA was offered](retag-or-cut-of-a-withdrawn-webm-is-offered.md)
- [A retag unshared an approved copy of a download](retag-unshares-an-approved-copy-of-a-download.md)
- [A retag with a rename unshared an approved copy](retag-with-a-rename-unshares-an-approved-copy.md)
- [A retagged and renamed download was called gone, and offered](retagged-and-renamed-download-is-lost.md)
- [Retries of broken routes postponed a download's locator for minutes](retries-postpone-the-locator.md)
- [A return to an earlier custodian released a waiting file](return-to-custodian-releases-waiting-file.md)
- [An own file that had returned was deleted](returned-own-file-is-deleted.md)
- [A returning deposit disk lost the serials of renamed files](returning-deposit-disk-loses-serials.md)
- [A returning deposit disk missed renames and returns of files](returning-deposit-disk-misses-changes.md)
- [A returning deposit disk showed the hidden directory of a deleted file](returning-deposit-disk-shows-hidden-directory.md)
- [A reused file name deleted the only copy of an older recording](reused-file-name-deletes-only-deposited-copy.md)
- [Another disk at the same path inherited a suspended collection](reused-path-inherits-collection.md)
- [A working key's revocation erased the marks of unseen episodes](revocation-erases-unseen-episodes.md)
- [An edition under a revoked key replaced the genuine episodes](revoked-key-replaces-genuine-episodes.md)
- [A recording stayed on a mirror that was off during a rollback](rolled-back-recording-stays-on-mirrors.md)
- [A node that stopped relaying dropped cells without an error](route-dies-silently-when-relaying-stops.md)
- [The safety dialog named the wrong carrier](safety-dialog-names-the-wrong-carrier.md)
- [The offered catalog lost its shards before its successor was released](scheduled-release-deletes-shard-of-offered-catalog.md)
- [A search stayed complete after its own entry was lost](search-complete-after-own-entry-is-lost.md)
- [Search results did not follow their downloads](search-results-ignore-their-downloads.md)
- [A second edit offered a withdrawn file](second-edit-offers-withdrawn-file.md)
- [A second tag kept a real name unseen](second-tag-keeps-the-real-name-unseen.md)
- [A series at peak took 114 s and broke circuits (not reproduced)](series-at-peak-breaks-circuits.md)
- [A series was split, with false gaps, when its holders named it differently](series-has-false-gaps.md)
- [The service's log stored friends' online times](service-log-stores-online-times.md)
- [The service restarted a node that the user had stopped](service-restarts-a-stopped-node.md)
- [Saving a setting hid the loss of the proxy](setting-change-erases-lost-proxy-guard.md)
- [Saving a setting replaced a linked `config.toml`](setting-detaches-a-linked-configuration.md)
- [Turning on `share_downloads` offered earlier downloads](share-downloads-offers-earlier-downloads.md)
- [`share add` said that others get directory names that it hides](share-notice-names-hidden-directories.md)
- [The question of `share add` showed at most 20 files](share-question-shows-only-20-files.md)
- [`share remove` deleted the only copy of a missing file](share-remove-deletes-missing-only-copy.md)
- [`share remove` missed a file that had just been renamed](share-remove-misses-a-renamed-file.md)
- [`share remove` of a deleted path said "is not shared" while the custodian served it](share-remove-says-not-shared-while-custodian-serves.md)
- [A shared collection served a later edition without its new files](shared-collection-omits-later-episodes.md)
- [A shared downlink was taken for throttled UDP](shared-downlink-is-taken-for-throttling.md)
- [A short anthology took an episode from a numbered series](short-anthology-takes-episode-from-numbered-series.md)
- [A signature joined the title of a pasted link](signature-joins-the-title-of-a-pasted-link.md)
- [A slow disk nearly stopped all uploads](slow-disk-stops-uploads.md)
- [A link with a small MTU was online and carried nothing](small-mtu-link-is-online-but-carries-no-download.md)
- [A smaller custodian released an edition before its episode](smaller-custodian-releases-edition-before-its-episode.md)
- [A busy source reported no break, and was busy with two downloads](source-busy-is-reported-at-one-end.md)
- [A start before the VPN published the real address](start-before-vpn-publishes-the-real-address.md)
- [A start enabled a login entry that the desktop had disabled](start-enables-a-disabled-login-entry.md)
- [A relay without CPU time sheds circuits (no fault of the node)](starved-relay-sheds-circuits.md)
- [`deposit status` dropped the pending deletion of a removed friend](status-omits-removed-former-custodian.md)
- [`deposit stop` and `deposit request` erased a pending withdrawal](stop-and-request-forgets-a-withdrawal.md)
- [A change of custodian deleted an only copy that the custodian had not listed](stop-deletes-files-on-absent-custodian-disk.md)
- [`vesna stop` lost the hits that were on their way](stop-does-not-drain.md)
- [`deposit stop` from an old disk deleted files that the disk did not know](stop-from-old-disk-deletes-unknown-files.md)
- [`deposit stop` asked for `catalog remove` and named no hash](stop-refusal-names-no-hash.md)
- [Stopping a share erased its collections](stopped-share-erases-collections.md)
- [The offered edition named a withdrawn file that had left its directory](superseded-edition-names-moved-and-withdrawn-file.md)
- [A swap at a start or a stop dropped a member](swap-at-a-start-drops-a-member.md)
- [A swap during a check lost a download's record](swap-during-check-loses-record.md)
- [Delete removed the wrong one of two swapped downloads](swapped-downloads-delete-wrong-file.md)
- [A symbolic link to a listed episode failed `collection create`](symbolic-link-fails-an-edition.md)
- [A report over TCP published the address behind a VPN](tcp-report-publishes-address-behind-vpn.md)
- [`get` dropped the links beyond 4,095 bytes of a pasted line](terminal-cuts-a-pasted-line.md)
- [A test made writes fail before its node had started](test-fails-writes-before-the-start.md)
- [Two nodes of the end-to-end tests got the same port](test-nodes-share-a-port.md)
- ["1,000" GB became 1 GB, and a refusal could go unseen](thousands-comma-divides-quota.md)
- [On throttled UDP, `get` sometimes said that nobody has the file](throttled-udp-reports-not-found.md)
- [Circuits broke as `timeout` without a fault (not reproduced)](timeout-without-a-fault.md)
- [The count of traffic omitted the handshakes of TCP](traffic-count-omits-tcp-handshakes.md)
- [A trashed collection saved its next edition in a directory of the user's](trashed-collection-adopts-another-directory.md)
- [A trashed episode returned after a rename of its directory](trashed-episode-returns-after-a-rename.md)
- [A download kept more than 8 circuits](trial-circuits-exceed-the-limit.md)
- [A truncated copy was reported as stored](truncated-deposit-copy-is-reported-as-stored.md)
- [A typed date hid a picture and a comment](typed-date-hides-picture-and-comment.md)
- [A typed name did not match its decomposed form](typed-name-misses-its-decomposed-form.md)
- [UDP was answered from another address](udp-is-answered-from-another-address.md)
- [An unfinished collection ignored its own mirror](unfinished-collection-ignores-own-mirror.md)
- [A Unicode tag was decoded again as 8-bit text](unicode-tag-is-decoded-again-as-8-bit.md)
- [The waiting files of an unmounted share were withheld](unmounted-share-withholds-waiting-files.md)
- [An edition that could not be read back kept hidden directory names](unreadable-edition-keeps-hidden-directory-names.md)
- ["No." made a friend an entry](unrecognized-no-makes-a-friend-an-entry.md)
- [A setting that could not be saved had already taken effect](unsaved-setting-is-applied.md)
- [An unshared original that had replaced a download was deleted](unshared-original-is-deleted.md)
- [Two share commands misbehaved on a failing disk](unstored-share-commands.md)
- [An upgrade forgot a link that was chosen while the mirror was off](upgrade-forgets-link-of-mirror-without-quota.md)
- [The wipe kept a download that was in the trash during an upgrade](upgrade-keeps-restored-download-from-wipe.md)
- [An upgrade on exFAT lost the identifiers of withdrawn files](upgrade-on-exfat-offers-edited-withdrawn-file.md)
- [An upgrade withheld an offered file after a move](upgrade-withholds-an-offered-file-after-a-move.md)
- [An upgraded publisher's released edition kept hidden directory names](upgraded-publisher-keeps-hidden-directory-names.md)
- [UPnP was repeated for ever without an IPv4 default route](upnp-is-repeated-without-backoff.md)
- [A power loss took back bytes that were reported as verified](verified-bytes-lost-at-power-loss.md)
- [A VPN without an interface of its own hid no address](vpn-address-on-the-same-interface-publishes-the-real-one.md)
- [A VPN that reconnected published the real address](vpn-reconnect-publishes-the-real-address.md)
- [A waiting download ignored its own deposit](waiting-download-ignores-released-deposit.md)
- [A waiting download ignored a file that joined the library](waiting-download-ignores-the-library.md)
- [A waiting edition published the name of a withheld file](waiting-edition-names-withheld-file.md)
- [260 waiting commands blocked the API](waiting-gets-lock-the-owner-out-of-the-api.md)
- [The page gave up on a waiting search, and dropped a second programme's link](waiting-search-ends-after-a-minute.md)
- [The wipe and Delete deleted other content of equal size](wipe-deletes-changed-file-of-equal-size.md)
- [The wipe deleted an own file under another spelling](wipe-deletes-own-file-behind-symlink.md)
- [The wipe deleted the user's own original](wipe-deletes-own-shared-original.md)
- [The wipe's dialog promised to keep what it deleted](wipe-dialog-promises-to-keep-shared-downloads.md)
- [The wipe fails for a subdirectory that became a link to a disk](wipe-fails-for-a-linked-subdirectory.md)
- [The wipe forgot a moved download that was fetched again](wipe-forgets-refetched-download.md)
- [The wipe succeeded while the disk of `partial/` was absent](wipe-ignores-an-absent-subdirectory.md)
- [A wipe left the entry that starts Vesna at login](wipe-leaves-login-entry.md)
- [The wipe succeeded with files on or below a mount point](wipe-misses-files-around-mount-points.md)
- [The wipe succeeded after a renamed download directory was refilled](wipe-misses-refilled-download-directory.md)
- [On a read-only disk, a wipe left the node running and unlocked](wipe-on-read-only-disk-leaves-node-serving.md)
- [The wipe succeeded after the restore of a backup without records](wipe-succeeds-after-a-backup-without-records.md)
- [The wipe succeeded with empty restrictions and lost shares](wipe-succeeds-with-empty-restrictions-and-lost-shares.md)
- [A custodian without its disk confirmed withdrawals, and skipped a release](withdrawal-confirmed-while-deposit-disk-is-absent.md)
- [A withdrawal included files that went missing while its dialog was open](withdrawal-includes-files-that-went-missing-later.md)
- [The list of withdrawals expired like a priority](withdrawal-list-expires-as-a-priority.md)
- [`share remove` refused a name in a legacy encoding](withdrawal-refuses-a-legacy-name.md)
- [`deposit withdraw` left a waiting catalog that named the file](withdrawal-withholds-catalog-late.md)
- [What was left out was forgotten after 90 days, or by a restore](withdrawals-expire.md)
- [A withdrawn directory's copy offered its other subdirectories](withdrawn-directory-copy-offers-its-other-subdirectories.md)
- [A withdrawn episode was offered again by a later fetch](withdrawn-episode-returns-with-next-edition.md)
- [A withdrawn file was offered after an edit and a move](withdrawn-file-offered-after-retag-and-move.md)
- [A withdrawn file was deposited again when its disk returned](withdrawn-file-returns-with-its-disk.md)
- [Many withdrawn files exceeded the memory bound](withdrawn-files-exceed-the-memory-bound.md)
- [A withdrawn hard link was offered after a rename](withdrawn-hard-link-is-offered-after-a-rename.md)
- [An episode that was withdrawn after its retraction returned](withdrawn-retracted-episode-returns.md)
- [No command said why a catalog was withheld](withheld-catalog-is-not-reported.md)
- [A custodian's returning disk served or released files that were edited, excluded or deleted in its absence](withholding-lost-while-deposit-disk-is-absent.md)
- [Searches that missed a name with all their words](word-beside-a-number-makes-a-search-miss.md)
