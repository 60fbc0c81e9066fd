# Why inference from the file system failed

## Problem

Up to 0.2.1, the node watched the file system and inferred what its user meant: whether a new file was private, whether a vanished one was withdrawn, and whether
a file was its own download. Release 0.2.1 fixed 485 bugs and added 40,000 lines, yet the open bugs rose with each batch. By their names, about two thirds of the
[bug files](bugs/README.md) concern these three questions.

| Question | Inferred from | Grew to | Now |
| --- | --- | --- | --- |
| What is offered? | Paths, inodes, sizes, samples and audio sketches of [private files](private-by-content.md) | 26 kinds of mark, from 14 | [What a command has accepted](allow-list.md) |
| What does a custodian serve or delete? | Paths, absences and serials in a [ledger](deposit-ledger.md) | A record of 35 fields, from 9 | [One manifest](deposit-manifest.md) |
| Which file is a download? | Inodes and windows of time | Eight origins, in two records | [One record](download-record.md), and [requests that store what was asked](requests.md) |

## Causes

No further heuristic could remove any of these.

- **The events are ambiguous.** "A file vanished and a similar one appeared" is a retag of a private memo, and also next week's episode with the same jingle. A rule
  that caught the first withheld some of the second, which needed a rule for approvals, which needed one for edits of approved files.
- **The evidence is partial.** A scan sees states, not operations. Two operations between scans, a stopped node, an unmounted disk or exFAT each erase a clue.
- **A miss did the irreversible thing.** It published a file or deleted a copy. So each gap was a leak or a loss, and the manual needed a table of fifteen events to
  say what was public.
- **The state was in 34 files,** each of which could be lost or restored alone. Every inference had to work on every such combination.

## Wrong guess

We took each report for a missing case, and expected the cases to run out. Each fix had a test and was right for its report, so nothing but the count of open bugs
showed that the model was wrong.

## Decision

The user states the intent by a command, [one transaction](state-database.md) stores it, and a pure function computes the rest. A missed case now withholds a file
and says so. Each rule has a model-based test in place of a test for each case.

The cost: a new, edited or renamed file needs a confirmation, a renamed download directory must be located by hand, and an edited copy of a withdrawn file is not
recognized, which matters only with `--auto` or an unattended command.
