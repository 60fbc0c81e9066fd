# A nightly edition was never released

**Found by** an independent test of deposits and mirrors.

**Symptom.** With `--daily --count 1`, the stable link listed only the first episode.

**Cause.** An edition counted as a file, and each night the waiting one was replaced by one at the end of the queue.

**Fix.** The custodian counts only recordings. That alone fails for a publisher who deposits days ahead, so a waiting edition stays if its
successor adds files and takes back no unreleased name. A waiting catalog stays unless a file was removed from a catalog since.

**Cost.** Waiting editions take quota. A custodian that has not upgraded counts them, so its daily count must cover them.

**Test.** `deposit::tests::ledger::each_edition_that_is_deposited_ahead_is_released_with_its_episode`. It needs the new storage interface, so it
was not run on the old code; the script that found the bug showed it there, and now passes.
