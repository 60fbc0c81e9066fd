# `get --only DIRECTORY` skipped the rest of a directory (ended in 0.3.0)

**Found by** a review of the code for selections, and repeated with two nodes.

**Symptom.** After `get LINK --only S2/1.mp3`, `get LINK --only S2` fetched nothing, and exited with status 0.

**Cause.** The collection was read again only if a selected path matched no member.

**Fix.** An unsigned collection stores the number of files below each directory, and is read again if a selected one has fewer members.

**Still open.** For a signed collection, the same rule would make a repeated `--only S2` fetch a file that the user has deleted, which
a repeated `get` must not do. To store which directories were selected would show, in a seized node, that an absent file had been
downloaded and deleted. Neither was built. An unsigned collection that an earlier release has opened has no counts until it is read again.

**Cost.** An optional field in the stored list. As with a plain `get`, a deleted file of an unsigned collection is fetched again.

**Tests.** `selected_directory_that_has_one_member_gets_its_other_files`, and
`known_issue_selected_signed_directory_that_has_one_member_gets_no_other_file`.
