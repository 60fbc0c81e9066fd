# The manual's procedures are tests

## The problem

Several bugs showed only when commands were given in the manual's order, and two printed procedures failed as they stood. No test ran one from start to finish, and no page said how to get the recordings back after a lost disk.

## Options

| Option | Verdict |
| --- | --- |
| Copy the commands into ordinary tests | They drift from the manual. |
| Run every code block blindly | The steps between commands, such as waiting or carrying a file to a colleague, are prose. |
| A test names each command, and fails unless that is the section's next one and none is left | Chosen |

The commands run in a shell on a pseudoterminal, since previews and questions exist only there. All clocks start on a Tuesday at 09:00 UTC, so that no run crosses a release time. Each test ends with two other nodes:
a listener's `get` must give exactly the expected files, and a stranger must neither find nor fetch a withdrawn, replaced or scheduled one. That check waits for `get` to give up, so a test takes one to three minutes, mostly idle.

## What they found

- [The first link could open nothing for a week](bugs/manual-order-delays-the-first-link.md).
- [An old copy of the recordings undid a correction](bugs/old-disk-undoes-a-correction-at-the-custodian.md).
- `deposit files` omitted the directories, without which the files cannot be put back.
- `get --output ~/radio/evening` saves a programme one level deeper, and `collection create ~/radio/evening` is then refused. The manual now says which directory to name.
- A mirror of fewer than 20 recordings hides only one of a withdrawn recording and the edition that names it. That is its limit of 5%, so the test's archive is larger.
