# Trial of downloads, editions and links

These are model-run tests: a model that had not written the code used real nodes on loopback through the command line, the API and Chromium
(English and Russian, 360 px). It ran about 75 scenarios, and took its expectations from the manual. No person took part.

## What broke

No scenario deleted or overwrote a user's own file, or handed over a wrong or partial one. Each test below failed on the binary before its fix.

| Steps | Result | Fix | Test |
| --- | --- | --- | --- |
| Move a download, or rename a collection's directory, and delete its entry. | Status 0 and no word; the page said "Vesna has no other copy". The files stayed. | The plan names what it has not found, as a copy of the kind `missing`. | `delete_names_the_downloads_that_it_cannot_find`, `delete_names_a_renamed_directory_as_not_found`, `download-list.test.js` |
| Download a series of two holders, clear the list, and repeat the search with one holder off. | 200 files for 120 episodes | An earlier download in the output directory completes a request, under any name. | `request_under_another_name_returns_the_unlisted_file` |
| `get LINK --output DIRECTORY`, and again without it, or with `..` or a symbolic link in it. | A second copy of the collection, which took all later editions | A stable link follows its edition anywhere, and a parent keeps its first spelling. | `stable_link_saves_no_second_copy_…` |
| Rename a directory after one of its episodes was retracted. | "0 of 0 files, completed"; `--output NEW` saved a second copy. | Only files in the directory count. | `renamed_directory_is_missing_and_found_…` |
| Delete an episode. One edition lacks it, and the next has it again. | It was fetched. | Up to 10,000 declined hashes outlast their listing. | `deleted_episode_stays_declined_…`, `episode_that_is_deleted_while_it_is_retracted_…` |
| Save another file into `Title (retracted)` with `--output`, clear it, and delete the collection. | It was deleted too. | That directory is refused, like the collection's. | `no_other_download_is_saved_among_the_retracted_files_…` |
| Kill the node during a Delete, within a second of the completion. | The file was fetched again, in 21 of 21 runs. | The completion is stored with the record. | `file_that_is_deleted_right_after_its_completion_…` |

The first fix for the last row stored the request's ID in the record, and made Delete wait for a commit. It worked, but needed a case for altered files
and another for restarts. The table `request_completions`, which was written at the same time, needs neither.

The model of requests expected a deleted retracted file to return. It now expects it to stay declined; nothing else in it changed.

## What held

- **Own files** with equal content: at the destination, in a collection's directory, moved over a download, in a share, behind a symbolic link, and in `Title (retracted)`.
- **Editions** that add, correct, rename, rotate and retract, with `--only`, deletions and Clear list; a revocation; seven requests for one hash.
- **Disks:** absent, full and read-only destinations, a full and a read-only data directory, and EncFS.
- **The wipe** during a download, after a restore, and with a right, wrong or absent passphrase. Its status was 1 whenever a download remained.
- **Links:** 19 links of all releases' forms, each in over 80 messages and spellings. No link with a checksum gave another name or title. Old links that are
  wrapped or have lost their `%20` can get a shorter name or title, as the manual says. Text in UTF-16 or CP1251 is refused with that cause.
- **Reported bugs:** entries that return late, a timeout of 6 s, overlapping series, copied links, long names, a limited entry, durations of 11
  encodings, Arabic variants, a taken TCP port, a proxy's password, an invite without an address, `HEAD` and `Range`.

Not tried: one of two port mappings.

## Second trial, of the renames and the fixes above

Another model ran about 35 scenarios in the same way. None moved, overwrote or deleted an own or edited file.

| Steps | Result | Fix | Test |
| --- | --- | --- | --- |
| Have another download in `NEW (retracted)`, locate a collection in `NEW`, and delete the collection. | That download was deleted too. | The collection does not take over `NEW`, as a new one would not. | `located_collection_deletes_no_other_download_…` |
| A link with a name of 400 bytes that ends in a number | The number was cut. | The middle is cut instead. | `name_in_the_link_is_used_and_made_safe`, `long_name_keeps_its_episode_number` |

Both end-to-end tests failed before their fixes. The first fix gave a second copy to a user who renamed both `Title` and `Title (retracted)`,
since nothing said whose the files in the latter were. A collection now stores the hashes of its retracted files, which also lets Delete name
those that stay behind. Moving them on Locate was rejected: it cannot cross disks, and only an edition renames files.

These held:

- **Seven kills** while an edition rotated 300 names and retracted 43, followed by Delete, the wipe or `get`. Only the own and edited files stayed.
- **42 random editions** with duplicates, swaps and colliding names, and with own files in both directories. No content was lost, and `get` never succeeded with other content
  under a valid signed name.
- An edit that keeps the size and the time, symbolic links in place of both directories, a read-only disk, and Delete during renames.
- **Locate folder** in Russian at 360 px, and the badge of new episodes over the results of a query.
- **`HEAD` of 2 GiB** took under 6 ms, and read 32 bytes.
- **Searches with timeouts of 5 to 7 s** among 1,000 or 3,000 episodes. Hits went on for up to 4 s, about 1.2 MB on the link. That burst began before
  the timeout and had the same shape for each, so it appears to be the last round of pages. The link was then idle for 15 to 35 s, until each run ended.

## What remains

Each became a [known issue](../../docs/known-issues.md).

| Defect | Why it is not fixed |
| --- | --- |
| A second copy after a restore, or in a renamed directory that was cleared or updated | Only a list that the user has opened before is compared with the disk. A new one could test which files are there, or which were downloaded. An updated collection has files in two directories. |
| A holder cuts the end of a name of over 255 bytes. | Ranking relies on the cut mark being at the end of a hit's field. |

## Scripts that showed the bugs of fb2d487

Of the 41 scripts for downloads, editions, the wipe and search, 33 passed before editions renamed files again.

| Script | Does a rule change its answer? |
| --- | --- |
| `altered-file-keeps-signed-name` | Yes: no edited file is moved, so `get` fails and names it. |
| `deleting-retracted-entry-deletes-other-episode`, `new-episode-under-reused-name-is-never-fetched`, `restart-during-edition-renames-misnames-files` | No. They pass since editions rename files again. |
| `shared-collection-omits-later-episodes` | Yes: a later episode is pending until a command accepts it. |
| `kill-before-rename-loses-download` | No. It passes when it watches `state.vesna`. |
| `waiting-downloads-exceed-memory-limit` | No. It fails only with a debug build. |
| `many-downloads-exceed-memory-bound` | No. A release build reaches 56.1 MB of 50, and 4fc8f42 reaches 53.5 MB; one run each. |
