# Tests that changed with the rules for disks

| Test | Change | Reason |
| --- | --- | --- |
| `mirror_faults::read_only_mirror_hides_a_withdrawn_file_and_stores_the_edition_later`, `known_issue_mirror_that_can_write_nothing_forgets_a_withdrawal_at_a_restart` | Replaced by `mirror_that_cannot_write_offers_nothing_until_it_has_stored_a_withdrawal` | Such a mirror is off. A withdrawal that it could not store has not reached it, as if it had been offline. |
| disk: `restarted_mirror_keeps_the_edition_that_its_disk_refused` | Replaced by `mirror_on_a_read_only_disk_offers_nothing_until_it_can_write` | The same |
| store: `copy_that_the_disk_refused_to_hide_or_delete_is_not_offered_after_a_restart` | Reads a table in place of a file | The record has moved. |
| `connections::known_issue_restart_on_a_full_disk_forgets_traffic` | Replaced by disk: `traffic_count_survives_a_restart_on_a_full_disk` | It failed every write, which nothing can survive. The new test fills a real disk, and fails on 0.2.1. |
| `operator::known_issue_page_restore_before_the_passphrase_deletes_a_deposit` | An ordinary test | Fixed |
| browser: `known issue: a new catalog has the earlier quota during its lookup` | Asserts that the dialog sends one request | The node finishes that request if the tab closes. `refused_link_changes_no_quota_and_refused_quota_no_link` covers the API. |
| disk: `wipe_names_an_unmounted_subdirectory`, `wipe_names_a_directory_that_had_files_before_its_first_mount`, `wipe_succeeds_with_a_link_to_a_disk` | Expect every mounted subdirectory to be named | The rule |
| disk: `wipe_names_a_disk_that_was_mounted_before_the_upgrade` | Deleted | No marker is left that an old release could lack. |
| link: `a_dial_of_wire_version_1_is_reported`, and the code of version 1 in `a_damaged_code_is_refused` | Deleted | Code for the first release's programs is gone. |
| `friendships::invite_behind_a_proxy_says_…` | Now `invite_behind_a_proxy_warns_…`, with more assertions | The accepting friend is warned too. |
| disk: `share_returns_when_the_data_disk_has_room` | Expects the file to be pending, and accepts it | A command accepts only what it has hashed. |
| browser: `an unplayable file gives an error, and clearing the list keeps the files` | Empties the filter first | Show now sets the filter. |
| disk: `unreadable_files_are_listed` | Expects the repaired files to be pending, and accepts them | A command accepts only what it has hashed. |
| disk: `changes_are_noticed_without_inotify` | Expects the new file to be pending, not offered | The sharing rule |
