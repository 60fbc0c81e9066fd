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
and [was built later](catalog-routes.md).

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
