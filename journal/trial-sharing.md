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
- If an unchecked file is renamed before the click, the page refuses, and then shows it checked under its new name.
- `status` does not repeat that a withdrawal is unsaved. The command that made it fails and says so.
- A renamed inner share stays listed as missing, and removing it withdraws the renamed files, which is reported.

Not tried: a catalog of 300,000 files, and the stall in a library of 1.5 million.
