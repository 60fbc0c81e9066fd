# A restore commits by one rename

**Problem.** A restore was a wipe and then a creation, behind two guards that differed. Independent tests found six ways to lose an identity or a friend's only copy between the two steps,
and each guard that was added refused a user who had no other way on.

**Decision.** A restore stages a whole state, with `config.toml`, and renames it, as adding a passphrase already did. The copies are no part of that state. What the old state adds is one
function, `OpenedBackup::merge`, which reads it with the same code as an export and skips what is damaged.

| Option | Why not |
| --- | --- |
| More guards before the wipe | They cannot foresee a failed write or a kill. |
| Renaming the whole data directory | It may be a mount point, and has the user's files and other disks in it. |
| Writing `config.toml` before the commit | A crash would leave the old identity on the backup's port. Now every command finishes a committed restore before it reads the settings. |
| Keeping the whole old database for the same identity | A damaged one could keep a share and lose its exclusions. Shares are therefore still given up. |
| Merging another identity's state | Anybody at a locked page could take the publishing key with a backup of their own. |
| Refusing when the old state cannot be decrypted | That left only the wipe. Moving those files aside costs a few megabytes. |

**Limits.** If a node has lost its database and made a new one, its withdrawals since then are hashed under another key than the backup's, and the restore keeps them only if the backup has none.

**Evidence.** `backup::crash_points` uses strace to kill or fail each rename and unlink of `init` and `backup import`, and to fail each of their flushes. It kills the page's restore at the same points, and fails its renames.
On release 0.3.0, `init` and the import delete the copies, and the page's restore is refused. The tests do not cut the power.
