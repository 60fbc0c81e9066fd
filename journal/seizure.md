# Wiping, and adding a passphrase

## A wipe must not depend on the node

**Problem.** `wipe` asked the node to stop and then took its lock. With the node suspended, it failed after 60.7 s and deleted nothing.

| Option | Verdict |
| --- | --- |
| A shorter timeout, then give up | Deletes nothing in the case that matters. |
| Overwrite without the lock, and nothing else | The node writes its friends back when it resumes or stops. |
| SIGKILL first | A service manager restarts it, and scripts see a failed `run`. |
| **Mark, overwrite, then stop, resume and at last kill** | Chosen: friends overwritten after 3–4 ms, and done after 15–20 ms (three runs, debug build). |

The mark is the lock file's length. Extending a file needs no lock and no free block, and the node sees it through its own descriptor
after the file is deleted. It also makes an interrupted wipe count as "not initialized".

A process ID in `api.json` would be wrong in another PID namespace, and the wipe would kill a stranger. `F_GETLK` on a file that the
node has locked gives the ID as the caller sees it, and never a stale one.

The list of downloads is encrypted, and the keys must go before any prompt. So the list and the sealed master key are read into memory
first, and decrypted afterwards. That alone failed a test: the stored list lags by a second, and missed a download that had just
completed. A running node is now asked for its list, which also spares the passphrase.

A hidden copy on another disk was unknown to `wipe`, and its name held the recording's locator. `O_TMPFILE` would need no record, but
FAT and exFAT, the usual other disks, lack it. The name is now random, and a record with only the directory is flushed first.

## Adding a passphrase

| Option | Verdict |
| --- | --- |
| Always encrypt, with the master key in the clear until there is a passphrase | Adding is one small write. But the clear key survives in freed blocks and opens all later data, and every download pays a copy. |
| Convert file by file | After a crash, half of the files are under each key, and nothing says which. |
| **Stage a whole encrypted copy, commit by one rename, roll forward at open** | Chosen. It needs room for the unfinished downloads twice. |

On real nodes, 12 conversions were run, of which SIGKILL ended 7 before the commit and 1 after it. Each directory opened with its friend,
shares and downloads.

Changing a passphrase only reseals the master key. A new master key would rename every tree, and the names are keyed hashes that cannot
be inverted without the index.

## Unfinished downloads

A keystream needs no nonce or tag here: a position only ever holds one value, and the content hash authenticates it. Encrypting the
content was not enough. The last chunk is written first, so the file's length was the recording's exact size, and the tree's header
repeated it; among 3 million recordings that is nearly a name. Chunks are now padded to 16 KiB, and the stored size is masked.

Holes must read as zeros, or a silent chunk would be lost in the conversion. "A stored chunk of zeros is a hole" would be wrong once in
256 for a last chunk of one byte. The padding fixes that too. The cost in speed was not measured.

## What remains

Keys in swap, and keys in the memory of a sleeping computer. `mlockall` exceeds the usual limit of 8 MiB. A stopped node without a
passphrase keeps its last route keys, because routes must survive a restart. The protocol's clock counts suspend, so they expire as
soon as a laptop wakes; no test suspends a machine.

## Time of a wipe before version 0.2.0

Since 0.2.0, the wipe first reads the records of the downloads. These times were not measured again.

| A suspended node, three runs of a debug build on ext4, 32-core AMD EPYC | |
| --- | --- |
| Until the list of friends is overwritten | 3–4 ms |
| Until `vesna wipe --yes` returns | 15–20 ms |
