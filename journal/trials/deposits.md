# Trial of the deposit manifest

These are model-run tests: a model that had not written the code used real nodes on loopback, as an editor would. A third node searched, fetched
and opened the stable link after each step. libfaketime moved the custodian's clock by days. There were 68 scripted scenarios, one pass through the
page, and 10 random runs of 25 commands and faults.

## What held

- Deleting, editing, renaming, pinning and withdrawing, before and after the release, also during the hashing of 50 GB and during a transfer.
- Kills and restarts of either side; full and read-only data directories; an absent share; an absent or damaged disk of copies.
- Old images and backups of the custodian, a deleted deposit, a change of custodian with one offline, and two publishers of one file.
- Upgrades of a live deposit of 4fc8f42 in both orders. A withdrawal that the old publisher makes takes the link offline, as it did in that release.
- The custodian's directory has no plain file name or title, and after a restart it names no deposit's owner. The sealed state was not inspected.

## What broke

| Kind | Case | Change |
| --- | --- | --- |
| Loss | `deposit stop` hashed a small file from the cache of open files, and deleted the only intact copy. | A read from the first chunk opens the file again. |
| Leak | A withdrawal released a waiting collection with an embargoed title. | A replacement needs a released predecessor. |
| Leak | A custodian could claim a copy, and learn whether the library has or has withdrawn it. | See below. |
| Leak | A new file at the former path of a moved one counted as a correction, and skipped the queue. | Only a file that is no longer offered is replaced. |
| False success | After a restore, each edition named a withdrawn file and was never deposited. | The library repeats the manifest's withdrawals. |
| False success | `share add --exclude` succeeded with an outdated custodian. | It fails, like `share remove`. |
| Wrong answer | With three days deposited ahead, one correction froze the link for three days. A corrected waiting episode came out last. | `collection create` signs the waiting editions again, and new content inherits the order. |
| Wrong answer | A withdrawal took the link offline while a redirect waited. | The redirect is released with the replacement. |
| Wrong answer | The status did not say that an only copy was lost. | It counts lost files. |
| Page | At 360 pixels, the buttons to accept, decline, delete, pin and withdraw were blank. | A button without an icon keeps its label. |

My first test of silent damage restored the modification time, and passed because the change time betrayed it. Only a write to the loop device's
image showed the loss.

## Claimed copies

| Option | Result |
| --- | --- |
| Ask for a proof of possession | Rejected: a custodian can download a public file. |
| Adopt every claimed copy as a hidden row | Rejected: the row's key links the hash to a tombstone. |
| Hide every claim, and change no row | No test is possible, but the only copies go offline after the restore of a backup from before 0.3.0. An upgrade test failed. |
| The same, but believe the current custodian's first list after such a restore | Chosen. That one list can test withdrawals. |

## Left open

- After a return to an old disk image, a repeated withdrawal signs that image's edition again. It outranks the released one, so later episodes are
  unlisted until `collection create` and the next release.
- After the restore of a backup, a withdrawal takes the link offline until `collection create` and the next release.
- A custodian with a full disk cannot store a replacement edition, so the link is offline meanwhile.

## A second trial

Another model ran 13 scenarios on real nodes, for silent damage and for a lost or damaged `state.vesna`.

`share remove` trusted a file's size and times, so it deleted the only intact copy of a file that the disk had damaged.

| Option | Result |
| --- | --- |
| Hash before the withdrawal | Rejected: the file would be served meanwhile. |
| Hash within the command's 20 s, and keep the rest | Rejected: a large withdrawal would leave most copies, without tombstones. |
| Hide at once, and hash on the deposit thread, 8 MiB at a time | Chosen. The command's row stays until its last file is hashed, so a restart resumes. |

A file of which no custodian has a copy gets its tombstone at once, or else its hidden entry would tell the custodian its name. The disk test
`withdrawal_keeps_the_copy_of_a_damaged_file` fails before the change and passes after it. A kill during the hashing of 21 GB lost no withdrawal.

After a lost or damaged database, the publisher served nothing itself, with or without its custodian online. The custodian served nothing until
it accepted again, and then returned the only copy of a file, also after both sides had lost theirs. An ended deposit stayed ended, and left no
`deposit-recovery.vesna` at the custodian. By its code, that file has only deposit IDs and keys there.

| Case | Decision |
| --- | --- |
| A withdrawal after a restore, or on an old disk image | A defect: both have `known_issue_` tests. |
| `share remove` misses a pinned file after a directory rename | The rule: no directory is followed. The manual says so. |
| A former custodian learns which files the library still has | Inherent in deleting only verified copies; in the threat model. |
| The first list after the restore of an old backup | Inherent in serving that backup's only copies; in the threat model. |
| A custodian that has lost its database does not list the deposits on its disk | It only withholds. The manual says so. |

Two tests of restored catalogs had each failed once, and load was suspected. Both had expected a count of missing files from before a change in
which files count, and later commits corrected that. Both then passed 24 runs, 8 at a time, on a loaded machine.

The store's test of a withdrawal's effect now expects the unchanged file in `unchanged_files` instead of `intact`, since it was not hashed.

## The scripts of fb2d487

26 of the 33 that mention deposits or catalogs pass unchanged. The other seven fail in their set-up, and pass with these changes:

| Script | Change | Why |
| --- | --- | --- |
| `absent-disk-splits-the-backlog` | 400 files instead of 30 | 30 files cross as one batch. |
| `file-moved-to-another-share-…`, `renamed-and-edited-file-…`, `superseded-edition-names-moved-…` | `share add` for the moved file | It is pending. |
| `reused-file-name-…`, `released-file-is-withheld-…` | `deposit pin`, and `share add` for the new file | The right answer has changed: a deleted file is kept, and served only if pinned. |
| `lost-share-list-…` | `deposit pin`; it damages `state.vesna`, and repeats `deposit request` | The same, and the database holds the choice of custodian too. |

## Changed tests

- `correction_takes_no_slot_of_the_daily_count` expects one more waiting edition, which has only the correction.
- `first_manifest_adopts_unknown_copies_…` is now `first_manifest_hides_unknown_copies_…`. The unknown copy is served again after a pin.

## Speed

1,000 files of 4 kB on loopback, in release builds, alternately, with a load of 32 to 67 on 32 cores: 195, 420 and 406 files a second.
4fc8f42 stored 16 a second in each run, which was ended after 25 s.
