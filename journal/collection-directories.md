# A collection's directory, and its editions

## Problem

On running nodes of 12702c6:

- a stranger's `Archive/02.mp3`, fetched before the signed collection `Archive`, kept that name, and the real episode became
  `02 (2).mp3`. Fetched afterwards, it lay among the signed files;
- a corrected episode became `03 (2).mp3` beside the retracted one, and a deleted episode came back with each edition;
- a stranger's collection named the files that the user had, by the locators that were missing, and had them offered again;
- a collection that was cancelled after 1 of 8 files read "Completed, 1 of 1".

The first two have one cause. An update was recognized by what was on disk, and the node kept no record of a collection beyond the
rows of its files.

## Who owns a directory

| Option | Verdict |
| --- | --- |
| A marker file in the directory | Follows renames and other disks. But the directory would not hold exactly what was signed, and the marker would be evidence that no passphrase covers. |
| A part of the key in the name | A hit can name any directory, that one too. |
| Adopt an existing directory if its files match the list | That is the probe again: title a collection after a directory, and watch the locators. |
| Move a forgery out when the collection arrives | Lets any collection move the user's files. |
| **Take only an absent or empty directory, and reserve it** | Chosen. |

Names are compared without case, since the disk may ignore it, and parents by their canonical paths. A download creates its directory
and then hashes for seconds, so an empty directory may be about to get a file. The store therefore also tracks the directories in use.

The reservation has to outlive "Clear list", or the next edition would fetch everything again. So a cleared collection and its
members are hidden and not erased. They go with their files, and count toward the limit of 10,000 completed downloads.

## What an edition adds

The node must know what the last edition listed, and must keep no record of what the user deleted. Storing the list would name the
deleted episodes. Storing the set of requested files would single them out. It stores 8 bytes for each listed path and each listed
hash, for all files alike, so a deleted file looks like one that was never chosen. Both are needed: the path recognizes the
correction of a deleted episode, and the hash its new name. The price is that a `latest.mp3` which the user has deleted is not
fetched again without `--all`, and that deleting the last file forgets the collection.

Retracted files move to a sibling directory. Renaming them in place would leave them in a directory that is shown as verified, and
that the user may be sharing. Renamed files pass through the same directory, so that two can exchange their names. The mark "needs
a move" is stored with the member, and no member starts while one is marked. A crash therefore needs no code of its own.

An unsigned update moves nothing, since anyone can make one. My first rule for it fetched a changed file only if the user had kept
the old one, which told its author exactly which episodes were kept. It now fetches every new hash. What remains is one bit: that the
user has opened an earlier collection of that title. At first the file in common had to be one that the user had kept, so an update
with a single old file tested that file. It now only has to be listed. The last bit would cost every unsigned update a transfer of the
whole series, so it is a stated limit, which signing avoids.

## Which files the node holds

| Option | Verdict |
| --- | --- |
| Copy locally, and flood a locator as cover | The stranger answers it, and sees that no circuit follows. |
| Fetch, and copy locally once no holder is found | The locators of the held files stop, and the others go on. |
| **Fetch** | Chosen. A file whose only copy is the user's own waits, and `get HASH` copies it. |

Offers had the same choice. Offering every member offers a withdrawn file again, and sparing the withdrawn ones names them. So no
member of a stranger's collection is offered. A known publisher's members are offered, but not copied locally: its key may be seized.

Not closed: a
single link, or a list of links, is still copied locally. Fetching it would not help a listener, whose completed request for the same
name sends nothing either, and repeating that transfer would make a resumed batch fetch everything again. A depositor has no such
request, and its library is what the deposit hides, so it does fetch its own files.

## Cancelling

Removing the unfinished members loses the count, and going on would need the collection's holder again. They now stay, as
`cancelled` and without data. The page had its own rule for a file that completes while the dialog is open; that is now
`Removal::DeleteIfNew`, by whether the request created the file.

## What the first version got wrong

A kill as the first file appeared left that file in `Series`, and the restarted collection in `Series (2)`: the directory was no
longer empty, and its owner had not been stored. Members now start only after the list is stored.

A test that runs random commands on three editions, and answers the storage's actions in random order, then found six more faults.

| Seed | Fault |
| --- | --- |
| 15 | A file that had failed its verification was dropped, not retracted, and stayed in the directory. |
| below 3,000 | Two members with one hash and path replaced each other in a map. |
| below 3,000 | A member that was renamed during its verification saved a second file. |
| 5,383 | Resuming a member that was being deleted gave its altered file a new row. |
| 11,130 | A deletion that had waited for a batch of moves saw another member's old path, and spared the file. |
| 15,718 | `--all` did not fetch a file again that was both altered and renamed. |

100,000 seeds pass now, in 54 s. The test runs 5,000.
