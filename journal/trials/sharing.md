# Trial of sharing as an allow-list

A model ran these tests, and had not written the code. It ran 33 scenarios on real nodes in a line of three, with a stranger that searched and
fetched by hash, and one in Chromium, in English and at 360 px in Russian. Expectations came from the design and the manual.

## What broke

| Kind | Steps | Result | Fix |
| --- | --- | --- | --- |
| Leak | Mount another disk at the path of a share with `--auto`. | All of its recordings were offered within 15 s. | `--auto` needs the directory that was shared. |
| Leak | Rename an inner share with hidden names, below `--auto` or a nightly `collection create`. | The names were published. | `--auto` declines renamed files. While that share is missing, no new directory is named without a preview. |
| Leak | `share add d --auto`, `share add d/sub`, `share add d --no-auto` | `d/sub` had copied the option, and went on accepting. So did the other two options. | Turning an option off turns it off in the shares inside. |
| Leak | Ctrl-C while `share add` hashes | The command ended, and the node offered everything. | The command line sets `cancels_on_disconnect`. |
| Wrong answer | Withdraw a directory that takes over 20 s to read. | "Do not move them until indexing ends", but nothing read them later, and `--auto` offered their copies. The page said nothing. | Both say that only the paths are withdrawn. |
| Wrong answer | `collection create` with a refused title | Status 1, without a word of the files that it had accepted | It reports them. |
| Wrong answer | Hide the names of a listed subdirectory. | The advice was to create the collection again, which is refused. | The advice names what works. |
| Layout | A share with pending files, at 360 px | Its path had no width. | The notice spans the row. |

The first guard of hidden names lasted until `share remove` of the old path. That was a wrong guess: the removal also withdraws the contents,
and so the renamed files. The guard now ends when one of those is accepted elsewhere. Carrying the option over to a file with the same hash
was rejected, since a new file in the renamed directory would still name it.

The page does not cancel on a disconnect. Hashing an archive takes hours, and its dialog says that it can be closed.

## What held

- Swapped, edited, hard-linked and symlinked files, also while the node was stopped, during hashing, and between the preview and the confirmation.
- Withdrawal of files, directories and copies, nested shares, and naming them again. A running download stopped within 3 s.
- `--auto` with a slow writer, an inner mount, save-by-rename, flagged files and downloads, also moved ones.
- Signed, unsigned and overlapping collections after a withdrawal; the nightly script; tags in a mirror's results.
- 120 kills at random times in `share remove` and `collection create`: no confirmed command was lost, and the list returned each time.
- Full, unwritable and absent disks; lost and damaged state files; an old index; a restore; a new passphrase; an upgrade from 0.2.1.
- Names in legacy encodings, in NFD, with a line break, and of 248 bytes. No withdrawn name remained in the data directory or the log.

## Left as it is

- `--auto` accepts a file that is edited and renamed at once, and a bind mount of the share's own disk.
- An old copy of `state.vesna` undoes the later withdrawals.
- A renamed inner share stays listed as missing, and removing it withdraws the renamed files, which is reported.

Not tried: a catalog of 300,000 files, and the stall in a library of 1.5 million.

## Second trial

Another model then tried to break those fixes, in 28 scenarios with a stranger's node and one in Chromium with two tabs.

| Kind | Steps | Result | Fix |
| --- | --- | --- | --- |
| Leak | Rename an inner share with hidden names, of which one file, such as a jingle, is offered elsewhere too. | The guard took that copy for the renamed share, and `share accept` published the names. | A lost file that is pending in a new directory also shows a move. |
| Leak | Rename it, and create another directory at its path. | `share accept` and `--auto` published the names. | The guard also compares the directory's identifier, and finds it under its new name, since new files may have replaced all entries. |
| Leak | Move it below the directory of a nightly `collection create`, or accept its new path. | The guard looked only below the command's path. | It looks below the outermost share, unless the command has `--directory-names`. |
| Leak | Open a share's preview, run `share remove`, and click Apply. | The share was offered again. | A withdrawal ends the preview of a path at or below it. |
| Leak | `POST /api/shares/accept` with `directory_names`, `all_files` or `auto` as `false` | It succeeded and ignored the option. The page could send a choice from an earlier dialog there. | The route refuses them, and the page previews without them. |
| Leak | Uncheck a file or directory, rename it, and click twice. | The second click shared it. | The page unchecks a new path with the size of an unchecked file that has vanished. |
| Wrong answer | Withdraw a file while the data directory is unwritable. | Only that command said that a restart would undo it. | `status` and the page warn until it is stored. |
| Regression | Delete an inner share with hidden names. | The nightly script failed, and `--auto` stopped in every subdirectory. | The guard applies only to a directory that no entry names yet. |

The guard's first form asked whether the old path exists. The new one needs the hashes of the new files, so it runs after the hashing, and a
refused command accepts nothing.

What held: `--auto` under a mount or a swapped directory with 3,000 old files, also across a restart, and in a directory that is emptied every
night; options in three nested shares; Ctrl-C in `share add --auto` and `collection create`; the nightly script; two tabs; 8,000 pending
files in the page (3 s, unoptimized); `share_downloads` with a withdrawal and a restart; markup, control characters and bidirectional
overrides in the page, the terminal and JSON; and the fields of the share routes in docs/internals/api.md.

Left as it is: a renamed inner share stays listed as missing, which is true of its path, and only withholds. A rename after the dialog is
closed is not matched to its unchecked file; the next preview shows that file as new.
