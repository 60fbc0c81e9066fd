# A collection after a withdrawal

## Problem

In 0.2.1, withdrawing one listed file made the collection `outdated`. Its list was encrypted under a hash of its own files (`sealing.rs`), so that
it could return when exactly those files were offered again. Three reports showed what that cost:

- With a custodian, the stable link was dead until the next release, for up to a week.
- If any file had been added meanwhile, the directory never had exactly those files again, and the collection stayed dead.
- `member_paths.rs` needed five states to tell the deposit whether a listed name was still public.

## Options

| Option | Result |
| --- | --- |
| Keep the sealing, and try subsets of the directory | Exponential, and the link is still dead until the undo. |
| Offer a list only while every file is offered | Written first. Deleting last week's episode, or one damaged sector, then takes a programme offline, and an upgrade would stop lists that were offered. It also disagrees with the custodian, which keeps a released list. |
| Sign the newest edition again without the file | With a custodian, that publishes the titles of episodes that still wait for their release. |
| Let the deposit keep old editions, and ask for new signatures | Two owners of one order of serials. |
| **Sign every kept edition again, from the first affected one on** | Chosen. |

The publisher cannot know which editions a custodian has released while it was offline. So each new edition names the hashes that it replaces, and
the custodian gives it their state. Signing the oldest first keeps the order of the serials. A node without a deposit keeps one edition.

Signing is a second transaction, against the general rule of one for each command. It needs the key file and a free disk, and a withdrawal must
need neither. Between the two, the list is not offered, because its state is derived from the exclusions. The step is idempotent, and runs again
after a start or a failure.

## Cost

Undoing a withdrawal no longer brings the old list back. The collection shows how many offered files it lacks, and `collection create` lists them.
Removing a whole share ends its lists in the same way; the stable link continues with the next edition.

## The preview

`previewed: true` accepted what the node's last preview had shown, which could be that of another tab or of `share preview`. A command now
carries the identifier of the preview that its user saw.

The page used to remember unchecked files by their inodes, across dialogs. That showed an offered file as left out. It now remembers only
paths that are not offered, and says that an unchecked file stays shared until the changes are applied.
