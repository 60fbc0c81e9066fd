# A file that was written under another name was offered unfinished

**Found by** an independent test of the operator's tools.

**Symptom.** A container had one file of a share mounted as `/out.mp3`, and paused while writing it. `share add` offered the written part.

**Cause.** The open descriptors were indexed by file name, so inodes were compared only for equal names.

**Fix.** They are indexed by device and inode, which also covers a hard link.

**Cost.** One `statx` from the cache in place of one `readlink` for each writable descriptor of the user's.

**Test.** `library::writers::tests::writer_is_found_under_another_name_of_its_file`.
