# A trial of mirrors, imports and catalog checks

These are model-run tests. A model that had not written the code followed the manual on real nodes on loopback, through the CLI, the API and the page.

## What broke

**`mirror import DIRECTORY` published listed files that the user had not accepted.** It left out withdrawn hashes only. So it took a new or edited file that
was pending in a share, a new file in a withdrawn directory, a private download, and a file in a recycle bin. The page's dialog opens at the home directory,
which usually has all of those. An unreadable `lost+found` also made the import of a whole ext4 disk fail.

An import now leaves out what the library withholds at that path, and enters no directory that a share would skip. The test is
`import_leaves_out_pending_downloaded_and_deleted_files`; before the fix, it imported 7 files instead of 2.

| Rule for pending files and downloads | Result |
| --- | --- |
| By content | Rejected. A mirror that imports an archive's disk would lack exactly what its user has downloaded, which any member can test. |
| By path | Chosen. A download that the user has moved or copied elsewhere is an ordinary file there. |

## What held

| Subject | Tried |
| --- | --- |
| A mirror's life | 60 files in shards, and a priority file that arrived 29 s after its edition without a command (one run). Of 10 withdrawals, 3 were hidden, which is the 5% limit. A kill, a restart without the maintainer, a lower quota that deleted the unlisted copies first, and a higher one that fetched no withdrawn file. |
| An upgrade | The same on a mirror that 0.2.1 had filled. Its 59 copies stayed; a hidden and a purged file stayed unoffered. |
| An import's sources | Altered, unreadable, empty, duplicate and renamed files, a name in CP1251, a FIFO, symbolic links and a loop of them. No source's size, times or mode changed. A file that was being rewritten was imported with the listed content. |
| An import's faults | A kill and `--cancel` before the first copy; after it, `stop`, a quota of 0 and `wipe`, of which the last two left no copy. A second import, a small quota, a disk that filled before or during a write, and a fetch of the same 100 files, all of which then downloaded intact. It replaced a deleted and a truncated copy, and no hidden or purged one. |
| `catalog health` | 0, 1, 3 and 10 mirrors gave those counts, and a file that existed nowhere gave 0 in each case. Without an entry, and after the entry was killed, nothing was counted. No copy was deleted. With a custodian, shards were sampled only after their release. |
| Stalls | The end-to-end tests of imports, checks and groups, and the page's test, passed once with their processes stopped for 1 to 4 s at random. |

## Time

One run of an unoptimized build, at a load average of 26 to 112 on 32 cores, with 200,000 listed files in 218 shards. The times are upper bounds only.

| Step | Wall time | CPU time | Peak memory so far | Slowest status request |
| --- | --- | --- | --- | --- |
| `catalog add --files` | 9.5 s | 7.3 s | 153 MB | 458 ms |
| The mirror fetches the list | 55 s | 5.6 s | 128 MB | 17 ms |
| It imports 5,000 files of 3.5 kB | 39 s | 16 s | 134 MB | 17 ms |
| The same import again | 1.0 s; 1.4 s in the page | 1.1 s | 146 MB | 10 ms |
| It restarts | 1.3 s | 1.2 s | 83 MB | 8 ms |
| `catalog health --sample 60` | 50 s | 1.2 s | 160 MB | 23 ms |

**The worst gap is the list.** It arrived at 4.6 shards a second with a tenth of a core in use. At that rate, an import would wait 4 hours for 65,000 shards.

The cause is the limit of 16 running copies. Each shard is a download with a locator of its own, and so takes a whole share of that limit, however short it is.
In a second run, 300 shards of one file each arrived in 35 s, and `running_count` was 11 to 16 in nearly every sample. So each took about 2 s on loopback, which is
the order of the virtual hops' delays for a locator, its hit and a request. The first run's rate would be 3.5 s each; its shards were larger, and that was not sampled.
Nothing was changed. A higher limit multiplies every mirror's floods. Opening shards through the edition's routes, as files use their shard's, would need the holders to grant that,
and [was built later](../catalog-routes.md).

## Three wrong reports, fixed afterwards

| Report | Cause | Fix | Test |
| --- | --- | --- | --- |
| With a quota too small for a shard, its files counted as not listed, and the command succeeded. | A mirror reads only the shards that it selects. | If the catalog has other shards, a file that is in none of the mirror's counts as `beyond_quota_count`, and the command fails. Stored files are told apart by name and size, or else by hash. | `import_names_a_quota_that_is_too_small_for_a_shard`, `partial_mirror_does_not_count_its_stored_files_as_beyond_the_quota` |
| An import right after the disk was freed failed. | It used the last periodic measurement. The full disk had also evicted the shards, whose retries were delayed. | An import first measures the disk, requests a review, and retries the shards that did not fit. | `mirror_import_survives_a_full_disk` in `tests/disk`, which no longer repeats the import |
| Imported files counted as missing for a moment. | The import ended when it had requested a review. | It ends after that review. | `no_file_is_missing_when_an_import_of_a_disk_or_beside_a_share_ends` |

Fetching the other shards would show which files the catalog really lists. It was not built: a mirror of 100 GB would fetch 720 MB of names for a message.

The rule for withheld files was tried again, on a read-only ext4 image, an exFAT image behind a symbolic link, and directories beside a share and a withdrawn one.
Every listed file was imported, except below a directory whose name starts with a dot, such as `...И справедливость`. Those files are not counted either.
An import of a hidden directory itself takes its files.

`nothing_is_counted_without_an_entry` hung once. The likely cause, from the code: `catalog health --cancel` stopped nothing, the check then started, and the command
read its status and succeeded. The request now looks for a check before it stops one. The hang was not reproduced.

## A second trial: compact indexes, catalog tickets and superseded editions

Again by a model that had not written the code, on real nodes on loopback, with development builds at a load average of 65 to 500 on 32 cores.

| Defect | Rule now | Test, which failed before |
| --- | --- | --- |
| A collection was retitled before its release, and `publish --at` released its successor. The next catalog then showed the first title in Browse. | A tombstone is `Superseded` only if the successor has the same name. | `catalog_does_not_release_a_title_that_was_replaced_before_its_release` |
| After a programme or an episode was withdrawn, the catalog was released with a superseded edition that has that title or name, and nothing said so. | The tombstone has its successor's key. Once that is removed or excluded, its predecessors withhold the catalog again, and `deposit status` names them. | `withdrawal_reaches_the_superseded_editions_that_a_catalog_lists` |
| A mirror that had been asked while it had every shard went on opening the rest after it lost some, until a restart. That lists a partial mirror's shards. | A cached list is valid only until its store loses a shard or an index node. | `catalog_opens_its_shards_only_in_a_store_that_has_all_of_them`, extended |
| Two timed editions displaced the released one. A withdrawal then left out both, so the catalog had no edition of the programme. | The newest edition without a time stays listed. | `programme_keeps_its_released_edition_when_a_withdrawal_leaves_out_two_timed_ones` |

Rejected by reasoning: letting any withdrawal end every exemption, which lets one programme withhold the catalog for another; and following the
successors at the custodian, where a depositor could make the chain as long as its manifest.

**The library's index.** Two networks of two nodes, one of 0e748369 and one of 3f410c51, shared the same 100,000 files, each named by 4 of 20,000 words with Zipf's
distribution. Then 25,000 were deleted, 5,000 renamed and 5,000 added, 5 directories were withdrawn, and the node restarted. All 36 narrow searches from
the other node equalled a linear scan in both, and 18 filters of the library, with 4 to 25,088 matches, had equal counts. The builds also differ in other changes.

| 100,000 files on tmpfs | 0e748369 | 3f410c51 |
| --- | --- | --- |
| `share add`: CPU time; anonymous memory after it (one run) | 22.3 s; 110 MB | 22.0 s; 104 MB |
| A restart: CPU time (three runs) | 2.9, 3.0, 2.7 s | 3.0, 2.9, 2.9 s |
| Anonymous memory after it; peak resident memory | 69; 109 MB | 60; 108 MB |

**Stored copies.** A mirror imported 1,200 files with names inside and outside Windows-1251, purged 500, and was killed. It then had 700, and 13 searches gave
exactly the 84 expected descriptions. With `--timeout 6`, two of three rounds lacked 3 and 1 of them, and none had a wrong one. Deposits had only their existing tests.

**The ticket,** by reading. It opens only offered copies of the store that gave it, and at the maintainer only parts of the user's own edition. So it
reaches no library file and no unreleased deposit. Chunks are verified against the signed hashes, so a lying holder can only delay. No such holder was run.

**A wrong guess:** that partial mirrors, which answer for the edition and refuse its shards, would hide the one holder of all. With 20 of them nearer than the
maintainer, 600 shards arrived within 23 s, against 13 s with none (one run each, sampled every 5 s). Thousands were not tried.

**The page and the CLI** followed a catalog of 101 shards, imported a disk and counted copies as documented. Hidden directories with markup, control
characters and 239-byte names were shown as text, in English at 1,180 pixels and in Russian at 360.

Left:

- "It needs an import of its own" is also said of a recycle bin, which should not be imported.

## Three of that trial's leaks, fixed afterwards

| Leak | Rule now | Test, which failed before | Cost |
| --- | --- | --- | --- |
| A retitled collection was released in the batch of its successor, and with it the catalog that lists it. | An unreleased collection is removed as soon as a successor has another title. | `retitled_collection_is_not_released_in_the_batch_of_its_successor` | The catalog waits for `catalog remove` of the old hash. |
| The withdrawal of an episode that a later edition had dropped did not reach the earlier editions, since a tombstone has no members. | A tombstone is `Superseded` only if the successor has all its members too. | `withdrawal_of_a_dropped_episode_reaches_the_earlier_editions_that_a_catalog_lists` | Dropping an episode withholds the catalog in the same way, even if nothing is withdrawn. |
| A partial mirror whose quota grew opened 128 missing shards through the edition's routes, which shows their source the rest. | It saves that it was partial, and uses those routes only once no shard or index node is missing. | `partial_mirror_that_becomes_whole_shows_no_source_which_shards_it_lacked` | It fetches the rest by floods, at 4.6 to 8 shards a second. |

Rejected by reasoning: keeping the members in a tombstone, which every edition would add to the manifest for good; and using the edition's routes only while no
shard is stored, which would slow a whole mirror after each restart. A mirror whose state is lost while its shards are kept forgets that it was partial.

Two were [fixed later](../catalog-review.md). A catalog keeps the directory names under which it listed the files, and so a replaced title.
`share remove` leaves a name in the user's own catalog. Removing it automatically would have every mirror delete a recording that the user only stopped serving.
