# Deleting, and the wipe

## Problem

On running nodes of 12702c6, a wipe with downloads reported success and left every recording whose row was gone: after "Clear list",
or after one start without the download disk. Delete said that nobody could get the file, while a collection or the mirror still
had it. A retagged file lost its path and its Delete button. In each case the row was the only record, and it went before the file.

The library now keeps the record (`what-is-offered.md`), and the list only displays what the library reports.

## Other copies

| Option | Verdict |
| --- | --- |
| Delete every copy of the hash | A stranger's collection could list the user's recordings, and deleting it would delete them. Removing a duplicate would lose both. A purge also leaves a visible gap in the mirror. |
| Refuse while there is another copy | Breaks scripts, and delays a user who is in a hurry. |
| **Delete what was named, and name the rest** | Chosen. One option removes the rest too. The dialog promises that nobody can get the file only if there is no rest. |

A download in the library may also be with a custodian, which keeps a file that is merely deleted. Withdrawing its path first worked
by hand and failed in the test: Delete erases that withdrawal with the other records, sometimes before the deposit has read it. The
file is now withdrawn from the deposit itself, after its deletion.

## A file that has changed

A retagged recording and the user's own work under the same name look alike. A sample of the content would tell most of them apart,
but not an edit that contains the recording, and not silence; it was not built. So the page names the file and deletes it on
confirmation, the command needs `--force`, and the wipe, which cannot ask about each file, leaves it and names it.

Fetching an altered file again used to point its row at the new file, and so lost the altered one. That now gets a row of its own.

## A completion that a crash keeps from the list

The list is stored up to a minute after a completion, and a restarted request looked for its file by name and content. If the user
had renamed, retagged or deleted the file by then, the request ran again, and Delete missed the first file.

| Option | Verdict |
| --- | --- |
| Store the list before each completion | Quadratic writes, and the kill can still come between the rename and the store. |
| Give a running request any unlisted record with its content | Takes an older download that was cleared from the list. A stranger's collection would skip that file after a restart, and deleting the collection would delete it. |
| Record the request's ID | A request that fetches an altered file again would take the altered one. |
| **Record the ID and the number of its earlier completions** | Chosen. The record is flushed before the rename anyway, so this adds no write. |

Delete had a related fault: it looked for other copies in the index, by their current hash, and so missed a retagged one that had left
the list. It now asks the records.

## A download that returns from the trash

No name of a deleted file may stay on disk, so its record went. Restored into an `--output` directory, it survived a wipe that
reported success.

| Option | Verdict |
| --- | --- |
| Keep the path for 90 days | A seized disk names what the user deleted. |
| Delete every file whose content is marked as downloaded | Hashes whole directories during a wipe, and deletes the user's own copy. |
| Look for it every minute | Reads directories for 90 days, for a case that only the wipe needs. |
| **A tombstone: the output directory, the size, and keyed hashes of the path and of the file's identity** | Chosen. |

The first tombstone had the path only. Then a trial renamed a collection's directory just before the wipe, which reported "deleted 4
downloads" and left all four. Only a scan followed a rename, through the index; a stopped node runs no scan, and Delete waited for
none. The record now has the identity (size, modification time, inode), and one search serves the scan, Delete and the wipe. It goes
two levels below the old depth, which covers sorting into subdirectories and bounds the cost for an output directory of `~`. With 50,000
cached files there, the whole wipe took 0.23 s (one run, debug build).

## What the wipe cannot know

A file that was moved out of the shares and of its output directory, as into the trash, has only a tombstone. The wipe first said
nothing of it, and reported success. It now counts the tombstones that match no file. Deleting by hand leaves the same tombstone, and [the
status is 1](bugs/wipe-exits-0-with-missing-downloads.md) for both.

A file that an earlier release cleared from the list has no record. So the wipe also names the
download directory if anything is left in it. A running collection could save files between the wipe's listing and the node's exit;
the final rename now fails once the wipe has begun.

## The filter

The words that found a download may be in its tags. The library does not parse a stranger's file, so the request keeps the tags of
the hit. The node matches them with the search's own code, off the loop. The page adds parts of words, which it can match while the
user types.
