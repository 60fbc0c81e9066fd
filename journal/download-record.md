# One record for each download

## The problem

Up to 0.2.1, the node had to decide whether a file was its own download or the user's original, and where it had gone. It did that by inference.
A download had two records, one in `requests.vesna` and one in `restrictions.vesna`, and `recovery.rs` reconciled them after a crash. A record had one
of eight origins, which were resolved by inode numbers and by windows such as "20 s, plus 1 s for each 4 MB". Editions moved files, and collections followed
renamed directories. The store had 2,400 lines for this, with their unit tests, besides the state machine's half.

It still failed. Of the known issues at 4fc8f42, four were wrong answers in this area, and two deleted a user's own file. Each fix had added a case.

## The rule

A file is a download if it has a downloaded hash, and is at its recorded path or in a directory that the node created. It is none if it was there before
the request, or if it is the user's accepted entry under another path. The node follows no directory, and moves only intact files of a signed edition (`edition-renames.md`).

`Tombstone::describes_path` is that rule. A record is converted to a tombstone to apply it, so that the periodic check, a repeated request, Delete, the wipe
and a restored backup all use one function.

## Decisions

**What "there before the request" means.** The request's own destination is easy: the node sees the file, and records it as `found`. But the user may have the
same recording under another name in the same directory, or move an original over the download later.

| Option | Cost | Result |
| --- | --- | --- |
| Walk the directory at each save, and record every file with the hash | Quadratic: 20,000 downloads into one directory read 200 million entries (computed, not run) | Misses an original that is moved in later |
| Store the path of the user's shared original, and ask if that is gone | A fourth origin | Protects only shared originals |
| Compare the file's creation and modification times with the download's creation time | One stored number, and one comparison without a tolerance | Chosen |

An older file is never deleted without a confirmation. A copy of the download is not older, with `cp -a` or `cp -r`, so restored downloads are wiped. A time that
FAT has rounded down makes a restored copy look older, which only causes a question. The price: a file with the download's content that is *created after* it and
put in its place is deleted. No metadata tells that from a restored copy, and 0.2.1 chose the other error.

**An output directory is not like a collection's.** My first version counted every equal file in a created output directory. Two old tests showed the fault: users
keep their own files in `usb/` or in the download directory, although `get` once created it. There, only the very file counts, which has the recorded creation time. So
a rename keeps the record, and a copy is left alone. In a directory that a request named, such as a collection's, a copy counts too.

**Delete removes one file, and the wipe all.** Both use the rule, but Delete names one download. Another file that the rule matches gets a record when the deletion
is planned, and is reported as a copy.

**Swapped names are not followed.** 0.2.1 needed repeated searches and three tests of races for that. Now both files are `altered`, and Delete refuses them. The wipe
still deletes them, since each is a download in a created directory.

**A record is pending until the rename is durable.** With one commit, a crash before the rename would leave a record without a file, which looks like a download that
the user has deleted: the request would end without its file. So there are two commits. The second may fail, since the next start completes a pending record whose file
has the recorded creation time.

**Tombstones have no names.** When a file is gone, its row is replaced at once by the output directory and by fingerprints of the hash, the path and the created directory.
That is enough to count the download at a wipe, to recognize it when it returns from the trash, and to keep `--auto` from accepting it after a move into a share. A backup
holds only tombstones. Each carries its key, so that those of two nodes can be merged by a restore.

**Retention counts days on which the node ran.** The wall clock expired records when it was corrected. Uptime alone would never expire them on a computer that runs for an
hour a day. `DayCount` adds one whenever the calendar day differs from the last one, so a step of the clock costs one day of 90.

**The wipe reads the shares, not the entries.** It must read all that it needs before it destroys the keys, and a library may have 1.5 million entries. So it asks before it
deletes a file that is in a share and not at its recorded path, where Delete looks up the entry.

**Imported records are unproven,** unless 0.2.1 verified the file when it created it. The two losses came from guessing about the others. The record of an old release has no
hash, only a fingerprint. The importer takes the hash from the list or the index, and otherwise writes a tombstone, which the first check turns into a record.

## Results

The records take 2,000 lines of the store, so it has barely shrunk. What went is the inference: there are four origins and no time window, and the library knows none of them.

`deletion_model` passed 60 seeds of 60 steps. It fails if the comparison of ages is removed, or if a missing download gets no tombstone. It found one fault of the new code:
after a completion, a check could erase the record before the request's row was stored, so a kill made the node fetch a file again that the user had removed. A check now
ends only when the requests are stored. A kill within that second could still repeat the download of a file that was gone, until the completion joined the
record's transaction (`edition-renames.md`).

## Deleting many files

Each file had its own flush of the directory and its own commit, under the records' lock: 34 s for 5,000, where 0.2.1 took 2.9 s. Now a file is still unlinked directly after its check,
and its record leaves the memory at once, so that no periodic check reports it as missing. The last job of the command flushes each directory and commits all rows. After a failure, the records
return, and the user repeats the command. After a kill, more files than before can be gone with their records still stored. They are missing downloads, and Delete was not confirmed.

`bench/downloads.py --count 5000 --size 20000`, debug builds, old and new alternately, on an ext4 disk with `discard`:

| Version | Time, s | Load average | Memory afterwards, MB |
| --- | --- | --- | --- |
| One commit for each file | 102, 215, 218 | 106 to 170 | 71 to 76 |
| One commit for all | 19.7, 32.9, 22.9 | 116 to 149 | 80 |
| One commit for each file | 171, 176, 102 | 66 to 95 | 73 |
| One commit, and unlinks on four threads | 7.4, 3.7, 3.8 | 66 to 97 | 86 to 89 |
| The same, with fewer copies of the records | 3.3 | about 100 | 83 |

I expected the commits to be all of it. But an unlink waits for the disk too, and the lock had serialized them: bare unlinks of such files took 17 and 20 s for 5,000 on one thread, and 4.0 and 5.9 s on four.
So deletions share the lock. Checking all files before unlinking any was not built, since hashing large files would leave minutes in which the user can replace a checked one.
The cost is the memory of one large transaction. A partial download still has its own flush.

## Wrong guesses

- I planned to serve downloads and store their trees outside the library. That would have repeated its reader, its cache and its handling of a passphrase. The library holds
  them in memory instead.
- I first drew the offer of `share_downloads` after the rename. A kill in between lost it, so it is now stored with the pending record.
- I planned to store the request with each record. A request finds its files by path and hash, and a record without a request is simply a cleared entry.
