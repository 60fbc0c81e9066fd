# Only the very file is deleted without a question

[The record of a download](download-record.md) took any file with the download's content for the download, unless it was older. So a restored copy was wiped, and so was an original that the user had put there later. No metadata tells those two apart,
and each of two releases had chosen one error.

| Error | Consequence |
| --- | --- |
| Delete an original | A recording may have had no other copy, and nobody is told. |
| Keep a restored download | The command names it and fails, or asks. `--unproven` deletes it. |

The second can be repaired by the user, so the node now makes only that one. A file is the node's if it has the recorded creation time, and the modification time with which it was last verified. `cp` onto an existing file keeps the first, and changes the second.
Inode numbers are not stored, since FAT and exFAT assign them anew at each mount. Where a file system has no creation time, the modification time stands for it.

A tombstone has only the creation time. So a download that is overwritten in place with its own content still counts as the node's, if it is moved, or the node is restored from a backup, before a check has seen that.

Records of release 0.2.0 and earlier stay unproven. Those releases stored the same record for a file that they had found as for one that they had saved, so any rule that deletes the one deletes the other.
