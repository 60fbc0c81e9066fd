# The disk suite hung until CI's limit

**Found by:** a CI run that did not end in 90 minutes. Every stage but `disk` had passed. The kernel's log showed that
`import_survives_kills_and_power_loss` had mounted its image 53 times of 77, and that the machine was then idle for 75 minutes. The run left no process list.

**Cause.** The test compared states with `diff <(echo …) FILE`, about 200 times, and Bash 5.2 can hang after a process substitution. Its source suggests how: a
substituted process that ends at once is reaped before Bash has recorded it, so the record says "running" for good. When a later child gets the same process id, its exit is
credited to that record, and Bash goes on waiting for the child. It waits as long as it has any other child, and each test has one: its source node. The race needs a loaded machine,
and the reuse needs many processes, since there are 32,768 ids. CI has both.

A loop in its own PID namespace, beside one `sleep`, set `ns_last_pid` so that the next command got the id of the last substitution. The machine had a load of 100.

| Next command | With `diff <(echo a) FILE` | With `diff - FILE <<<a` |
| --- | --- | --- |
| A simple command | Hung after 56 rounds | 600 rounds |
| A pipeline, whose first command gets the id | Hung after 68 rounds | 600 rounds |
| A background command, `kill` and `wait` | Hung after 46 rounds | 600 rounds |
| A pipeline, whose last command is meant to get the id | 600 rounds | 600 rounds |

The reuse may also come much later: 300 substitutions, a reset of the ids and 1,000 commands hung in 2 of 3 runs. After `setsid`, which gives the loop its own scheduling group, none of 3 did.
The unchanged test then hung in 1 of 3 runs whose ids were reset every 1.5 s, with Bash in `do_wait` and two nodes as its only children. It had passed 6 such runs after `setsid`.
The corrected test passed 3 of 3.

**Wrong guesses.** A hang of the node, of the process that reads tags, or of `strace`; and a lock that an orphan had inherited. 38 runs of the two import tests under load showed none of them.
The last was possible, though: the expected state was taken in a subshell, whose node survived if a wait timed out.

**Fix.** No shell script has a process substitution: there were four, one of them in the shell that runs CI's stages. The expected state is a file, written without a subshell.
As a guard, `.ci/timeout.py` gives each stage and each disk test a timeout, prints the process tree when it expires, and kills what either leaves behind.
The suite's `kill_node` had a related mistake: it signalled the id of a node that had ended by itself, which could be another suite's process by then. It now signals only a child.

Cost: `tests/run` and the disk suite need Python 3.

**Test.** `.ci/lint` rejects a process substitution in any shell script.
