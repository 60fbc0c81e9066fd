# The wipe and Delete deleted other content of equal size

**Found by** an independent test of the operator's tools.

**Symptom.** An edited download, or the user's own recording under its name, was deleted with status 0 if its size was unchanged.

**Cause.** `RecordedFile::delete` compared only the size, and a tombstone matched by its path alone.

**Fix.** Every checked deletion goes through `ExpectedContent::matches_file`, which hashes the file. A wipe must be quick, so the hash
is skipped while the size, inode, modification time and change time are those recorded at the verification; no program can restore a
change time. A tombstone has the keyed hash of its content. A file that matches a tombstone of version 1 is named and not deleted.

**Cost.** A download that was renamed or touched, that an earlier release saved, or that is on Windows or exFAT is read once before its
deletion. The wipe takes the smallest first.

**Test.** `download_identity::other_content_of_equal_size_is_not_deleted`. Before, `download delete` exited with 0 for an edit.
