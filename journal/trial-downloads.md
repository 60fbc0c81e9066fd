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

Not tried: one of two port mappings, the badge of new episodes, `HEAD` of 2 GB, and whether a search that has timed out still floods.

## What remains

- After a restore, which has no requests, `get LINK` saves a second copy in `Title (2)`.
- So does `--output NEW`, in `NEW/Title`, if the renamed collection was cleared or has received a new episode under its old name.
- Delete names a shared episode's former path as a remaining copy after an edition has renamed it.
- A name that is too long for its file system loses its end, which may be the episode's number.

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
