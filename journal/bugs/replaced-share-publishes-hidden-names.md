# New files in a moved share's place publish its hidden names

The guard of hidden directory names derived a move from the share's entries and its directory's identifier. A command could overwrite both.
Four cases published the names with `share accept`:

| Case | Change |
| --- | --- |
| Rename the share, put other files at its paths, and `share add` the old path. | A command that changes a share whose directory is lost marks it as replaced, until it is removed. |
| The same with a copy of retagged files, as on a disk without identifiers | The same. Without an identifier, the directory is lost once none of its files is left. |
| Move a subdirectory out, and put other files at its paths. | The share keeps a keyed hash of each content that an edit replaces. |
| Copy the share with new files only, while one old file is offered elsewhere. | A missing share is guarded until its directory is shared, or all of its files are offered. |

My first fix for the third case looked for the old content when the edit was accepted. The test failed: that command hashes only its own path.

One rule would need no evidence: a share around one with hidden names never names a new directory without a preview. It was rejected,
since the first `share add` of a script, and each new year under `--auto`, would be refused although nothing has moved.
A subdirectory that is moved out while all of its files are edited is still new, like a file that is edited and renamed at once.
