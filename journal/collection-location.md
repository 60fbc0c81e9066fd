# A download remembers its series

## The problem

`get` saved a second copy of a collection after a restore, and in a renamed directory once the collection was cleared or had a new episode.
The disk was compared only with the list of a collection that was still a request and had no file left. A restore has no requests, clearing
drops the request with its last file, and a new episode gives it a file.

The new list cannot be compared with the disk. Anyone can sign a list with the title `News`, and would see which of its files are not requested.

## Options

| Option | Why not |
| --- | --- |
| Take any directory with the title whose downloads the new list has | It tells a stranger that the user has that programme, and which episodes. |
| Take it, but fetch every file anyway | Gigabytes after each restore, and a stranger's files beside signed ones |
| Keep cleared requests, and put requests in the backup | Both would keep titles and names that the user has removed. |
| Store 16 bytes of key and title in each record and tombstone | Chosen. It has no name, is in the backup already, and ends with Delete. |

The stored hashes of a collection's retracted files were a second way to say whose a file is, and are deleted.

Whether a found file is a download or the user's own is decided as before (`download-record.md`), so Delete and the wipe remove no more than they did.

## Which collection moves

A collection that still has files may have been renamed and updated, or the user may have moved one episode to `~/Music` and asked for a copy there.
My first rule, "the directory has a file that the collection has lost", would have moved the whole programme into `~/Music`. Counting files fails
for a directory of two episodes that is followed by five. The lost file must also be older than all that the collection still has, which is true after
any rename. It is also true of the oldest episode alone, so naming a directory that has only that one moves the collection there. Nothing is lost by it.

An edition that takes a directory without a request waits for the lookup of its link. A retired key gets its own directory, and so does a
superseded edition unless it lists every download there.

## Replaced IDs

Two requests for one series end as one collection, and the one that was opened first lost its ID. `get` found the successor by its directory, but
only if it had seen the collection opened; an API client got `unknown_download`. A collection now stores the last 100 IDs that it has replaced.
Keeping the oldest ID instead would only have moved the fault to the other request.
