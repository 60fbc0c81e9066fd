# Trial: the USB stick, addresses, discovery and `publish`

An independent trial of docs/blocked.md and docs/publishing.md, with real nodes of a debug build, network namespaces, and Chromium in English and Russian.

## Defects

The first six [publish early](../publish.md#five-ways-to-publish-early). Each test was seen to fail, against the earlier binary or with its fix reverted.

| Defect | Test |
| --- | --- |
| A released episode was moved away, withdrawn, moved back and given a time in a minute. A stranger's search found it 4 s later, and its link did not list it a minute after its time. | `new_time_ends_the_release_of_a_copy_that_was_kept` |
| With flushes of 40 ms, `deposit stop` during `publish` made the node serve the episode in 5 of 11 interleavings. | `deposit_does_not_end_under_a_publication` |
| It needed no race if the episode was absent during `deposit stop`. | `deposit_does_not_end_while_an_absent_file_waits_for_its_time` |
| After a restore, `share add` accepted the waiting episode. | `restored_node_blocks_a_waiting_file_until_a_command_names_it` |
| A clock that was ahead, at the node or its custodian, ended the wait. | `wrong_clock_of_the_publisher_publishes_nothing_early`, `custodian_whose_clock_is_ahead_waits_for_that_of_its_friends` |
| After `--auto`, the refusal said only "may be public", and not why. | `file_that_its_share_has_accepted_is_reported_as_public` |
| A kept copy could not get an earlier time after its withdrawal. | `withdrawal_of_a_kept_copy_lets_it_get_an_earlier_time` |
| For 10 s after a copy, the page said "There is no new recording". | `a recording that is being written is not reported as absent` |
| The manifest's own path gave "Not a directory". | `path_of_the_manifest_names_its_export` |

A wrong guess: that an export names a waiting episode once its file is deleted. The library keeps the entry, so the guard held.

## What held

| Input | Result |
| --- | --- |
| A changed byte, a missing file, a symbolic link; an empty, cut or 5 GB manifest, or a pipe; a forged path or key in it | Refused, with the file's name |
| A file renamed to an escape sequence and `.exe`, and a planted program | Imported under the signed name; the program is ignored. |
| A withdrawal, a new export, and then the old stick again | The file moves to "(retracted)", and neither returns nor is exported again. |
| The stick's bytes | The link, the signature and the list; no path or name of the computer |
| exFAT, a full stick, and one unplugged during either command | The existing disk tests pass. This kernel has no FAT32. |
| Ten mistyped addresses | Nine are refused. The subnet's broadcast address is stored, and never answers. |
| A neighbour, with discovery off, for 8 s | Only ARP requests for the friend's last address |
| With discovery on | One datagram of 1,100 bytes every 10 s. 1,400 replayed, cut and random ones get no reply, and the friend then connects in 0.2 s. |
| 19 typed times | None is read as earlier than it means. |

## What remains

- A backup from before `publish` lacks its time, and `share add` after that restore accepts the episode. Only a custodian still knows the time.
- A custodian and its sole online friend can both be ahead. Like the first, this is inherent and in the manual. [A clock that is behind](../publish.md#a-clock-that-is-behind) is now refused.
- A publisher's own export is reported as signed by an unknown key, as its own downloads are.

## The import of small files

10,000 files of 2 kB on tmpfs, into a new node, three rounds in turn, at a load of 80 to 116 on 32 cores:

| Version | Seconds | CPU seconds |
| --- | --- | --- |
| Before | 24.6, 21.7, 19.3 | 28.0, 23.6, 24.6 |
| No directory is listed for each file | 23.7, 17.8, 17.9 | 20.4, 21.7, 22.0 |
| And [long rows in parts](../state-database.md#decisions) | 12.5, 10.4, 10.4 | 11.8, 13.2, 14.4 |

The export's 0.45 s is still far off, and the profile is now flat. On ext4, in one run before these changes, 1,000 files took 33 s and their export 5.3 s. That is not CPU time:
each saved download has two commits, and they run one at a time. One commit for the files of all four threads would gain four times at most. It is not built.
