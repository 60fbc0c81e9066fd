# Remembering private files by content

## Problem

Commit 12702c6 kept privacy as exceptions by path, in four places: withdrawals in the shares, a flag on a download's index entry, a
copy of those entries in a second log, and a list of altered files in memory. On running nodes, a memo was published when its
directory came back from the trash, when the directory was copied, and when the share was added again. A download was published by a
repeated `share add`, and by a kill between its rename and its index entry.

## One record

`restrictions.vesna` holds *decisions*, each with a verdict and a set of *marks*. A mark is a keyed hash of a content, a path, a file
identifier, a file's state, a size or a share's path. An offer is a function of the shares, that record and facts that a scan can
compute again, so the index is only a cache.

| Question | Options | Choice |
| --- | --- | --- |
| What identifies content | A hash of the size and three chunks, which a command can compute at once; the full hash | The full hash, which downloads and deposits already have. So excluded files are now read, once, and before any new file is offered. |
| Where an excluded file's hash is cached | An index entry; a mark on its state | The mark. An entry would put the names in a private directory into the data directory. |
| A withdrawn file has an identical copy | List the copy, as before; withdraw it too | Withdraw it, and say so. The earlier fear was that removing a directory of duplicates withdraws the originals. It does, but that can be undone and a publication cannot. Removing a whole share marks no content, so a library can move to a new disk. |
| When an exclusion expires | 90 days after its share goes; 90 days after a scan last saw its share or any of its files | The second. With the first, replacing a share by its parent would publish the memo three months later. |
| What naming a withdrawn directory releases | The whole decision; only the files that are in it now | Those files. The decision also covers memos that were moved out of the directory. |
| What a new share accepts | Files older than the command; the files that a walk or the preview saw | The files seen, as marks on their states. A directory that is moved in keeps its old times. The marks also survive a restart during the first hashing. |
| What acceptance is remembered by | The metadata's values; the content | The content. By value, a publisher would accept a standard comment only once, but a second memo from the same kitchen would pass too. So an edit of such a file needs acceptance again. |
| A file of an unknown format appears | Withhold it; offer it; decide by its signature | By its signature. Offering all published a phone's photo or MOV with its coordinates. Withholding all would stop every transcript and playlist, with nothing to show the user. |
| A download has the content of an own shared file | Restrict the content; restrict only the new path | The path. Otherwise a stranger's collection could make a node stop sharing. |
| The record is lost or damaged | Restore it from the index; refuse to start | Refuse. The header counts the flushed batches, which tells truncation from a torn append. Starting without the file removes all shares. |
| `share remove` on a full disk | Delete the index; keep a reserve; apply in memory and retry | The last two. 64 KiB of reserve makes it durable, and if that fails too, the user is told. |
| The `stat` before each hit | On the loop; after the hit; on a thread, with a bounded wait | The bounded wait. Checking afterwards would send a removed tag once more, and a network disk can block for minutes. |

## What went wrong on the way

- The first version kept the path of a download that the user had deleted by hand for two minutes. An existing test found the name on
  disk. Such a path now stays in memory only. That hid a file which returns from the trash from the wipe; see `deleting.md`.
- The preview decided on each file as it walked. A copy that came before the memo which the user had checked again was shown as left
  out, and would have been offered. A browser test found it. Withheld files are now decided last.
- A consent for an already offered file stayed in the record while any share was absent, and could have undone a later withdrawal of
  a copy. This was found by reading. The next scan now consumes every consent.
- Trials on running nodes published a new memo in a private directory after the library had been copied to another disk, and a memo
  that a tag editor had replaced while its directory was renamed and the node was stopped. A withdrawal now also follows its name,
  given the same parent or nothing but copies of its files. With one file in common, withdrawing a partial backup would withdraw
  the original. The name alone would withdraw every `CD1`, and name and size every `01/01.mp3` of an
  archive with a constant bit rate. A file that gets a new name, inode and content between two scans is still a new file.
- That rule still offered the new files in a copy with another name, and those that came with a copy. Waiting for the hashes would be
  too late, since files are offered as they are read. A withdrawn directory now marks the relative path, the size and 4 KiB from the
  middle of each file, and one match identifies a possible copy before any hashing. As that is no proof, its other files are only
  `unreviewed`, which one click undoes. The same holds for a directory that a scan saw with nothing but withdrawn files. That takes a
  mark: judged at the moment alone, episodes that return from the trash beside a memo would be withheld. A directory that offers a
  file is exempt, and so is a share's root, or one stray copy would withhold a whole library. A copy whose old files were all
  renamed matched no path, so the size and the sample alone now suffice for the directory that holds the file.

## The model-based test

It drives the binary, so the same sequences run on 12702c6. Each seed omits 30% of the kinds of steps, so that the most frequent
fault does not end every sequence. On 12702c6, with real mounts, all of 40 seeds of 60 steps failed. The first violation was:

| Violation | Seeds |
| --- | --- |
| A download is offered by name | 12 |
| A withdrawn path is offered | 9 |
| The wipe leaves a download and does not say so | 8 |
| A copy of a withdrawn file is offered | 5 |
| A new file with a location is offered | 3 |
| A file of a removed share, or a file that no step put there, is offered | 2 |
| Delete leaves a download and does not say so | 1 |

On the new code, 48 seeds of 60 steps passed. Of 48 seeds of 150 steps on real mounts, three failed, all in Delete:

- After a rename and a kill, the library had the new path and the list the old one, so Delete succeeded and left the file. The start
  now matches such a row with its record by content.
- In the other two, a kill came within the second in which a completion is not yet in the stored list, and the file was renamed or
  edited. The request then ran again, and Delete removed only the second file. The model was first relaxed to allow that; it is
  strict again, and `deleting.md` has the fix. After that, the same 48 seeds passed.

The model was wrong once: it expected a copy outside all shares to stay private after Delete, which erases that knowledge on purpose.

It scans between steps, so it does not cover two changes within one scan, other than a copy followed by the deletion of its source.

## Cost

100,000 tiny files, a tenth of them with a location, through the command line. Three runs on 32 cores at a load average of 30.
12702c6 is a release build and the new code a debug build with optimization level 1, so only the last two columns compare in time.

| | 12702c6, 1,000 excluded | Now, 1,000 excluded | Now, none excluded |
| --- | --- | --- | --- |
| First `share add` | 2.6–2.8 s | 5.1–6.0 s | 5.3–5.6 s |
| Withdraw 1,000 more | 0.13–0.15 s | 0.60–0.70 s | |
| Scan again | 0.54–0.63 s | 1.6–1.9 s | 1.2–1.4 s |
| Anonymous memory after the first scan | 37 MB | 45–49 MB | 49–51 MB |
| Anonymous memory after a restart | 34 MB | 35 MB | 35 MB |
| Size of the record | | 264 kB | 191 kB |

In the page, a preview of 30,000 files is ready 4.4 to 5.9 s after the page starts to load, and its filter answers in 0.1 s.
