# `get --search` gave false reasons for an unconfirmed list

**Found by** the author of the fix for [budgets](budgets-omit-matches-silently.md), as its cost.

**Symptom.** A holder of 7 matches had a line of 1 Mbit/s, and another node searched for the same word 5 times a second. `get --search` saved
all 7, exited with 1, and said that a holder had stopped answering or that too many files matched.

**Cause.** The holder had no budget for the hits that confirm a list. The status is right: the next two runs ended in the same state with
5 of the 7. With 100 Mbit/s, it was 0 each time. But the message lacked this reason.

**Fix.** The message and the page name a busy holder, and the manual says that such a list may have every file.

**Cost.** None. With 256 kbit/s and 4 searches a second, the same test also got *complete* lists without that holder, which is the known
silence of a holder without budget, at a lower rate than was stated.

**Test.** `search::fetching_all_results_fails_if_the_list_stays_incomplete` checks the message.
