# A restored node does not know its user's later decisions (open)

**Found by** reviews of deposits, of `publish --at` and of friends.

**Symptom.** After a restore, `share add` offers what was withdrawn or given a time since the backup, and serves it itself if the custodian was chosen since. In a script, `friend restore` returns
the role of an entry that was ended since.

**Cause.** The backup is older than those decisions.

**Fixed** wherever something has them. A restore [keeps those of a readable state](restore-prefers-the-older-state.md), and a custodian that the backup names returns its withdrawals
[and release times](restore-loses-a-release-time.md).

**Open** after the loss of the disk. The node then has the same disk and inputs as one whose user decided nothing, and must be able to share. A terminal and the page wait for a confirmation of the first share, and
say there what the node cannot know. A script's `share add` is taken as that confirmation, as its import is for the mirror.

| Rejected | Why |
| --- | --- |
| Refusing `share add` until a new command is run | It breaks every script that follows the manual, and its user knows no more by running it. |
| Leaving pending each file that the backup does not know | It protects a later release time, and no later withdrawal. Every episode since the backup would have to be named. |
| Asking each friend for a deposit | Release 0.3.0 shows that as a request, and so tells every friend who publishes. |

**Tests.** Four `known_issue_` tests in `crates/vesna/tests/end_to_end/backup/known_issues.rs`.
