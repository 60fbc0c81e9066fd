# Adding a passphrase still failed after its commit on a small disk

**Found by** an independent test of the fixes of the operator's tools.

**Symptom.** The [copy across disks](passphrase-with-partial-on-other-disk-locks-out.md) ran out of space, and the node did not start.
With that disk absent, the command succeeded and left plaintext there.

**Cause.** A copy fills the holes of a sparse file, and nothing looked at the other disk before the commit.

**Fix.** That disk must be present, with space for the files' whole lengths, before the commit.

**Cost.** Those unfinished downloads take their whole size early. A disk that another program fills just then must be freed before the node
starts.

**Test.** `operator::passphrase_is_added_while_a_subdirectory_is_on_another_disk`, which succeeded with the disk absent before, and
`sparse_file_needs_its_whole_length_on_another_disk`.
