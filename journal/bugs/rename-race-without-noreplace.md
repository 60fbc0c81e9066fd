# A file that appears just before a plain rename is overwritten (a limit of the design)

**Found by** the list of the previous release's known issues.

**Symptom.** Where a file system has neither `RENAME_NOREPLACE` nor hard links, another program's file is lost if it gets the
download's name between the check and the rename.

**Cause.** Such a file system has no operation that gives an existing file a name only if that is free.

**Fix.** None; it is open. Creating the name exclusively first shows an empty file under a final name, which a crash would leave there,
and a program that opens it without `O_EXCL` still loses its data. Copying into that file shows unverified content.
The exclusive creation does not shorten the interval either: it only takes the place of the check, and protects no program that writes as
`cp` does, or renames. A hard link is already tried first, and these file systems refuse it.

**Cost.** None.

**Test.** `platform::tests::known_issue_plain_rename_replaces_a_file_that_appears_after_the_check`.
