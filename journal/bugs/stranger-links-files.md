# A member can tell that files belong together (a limit of the design)

**Found by** [a review of the protocol](../reviews/version-2.md).

**How it shows.** Any member can test whether files have one holder: one with more than 8 matches says so, and one file can use up the uplink
or the budget for hits that another needs. A repeated query can be confined to one entry's clients after a holder's restart. Two relays can
match a cell, whose label and body are the same at every hop. By reading, and not measured: an announced uplink may jump when the node's own
upload first fills its line, and a weak relay that stays in the flood shows that it is an entry.

**Cause.** A holder's files share its line and its budgets, and relays forward cells without any state for them.

**Tried.** Labels, tickets, cell lengths and pages [link no two files](../circuit-leaks.md). A holder [answers each query once](../repeated-queries.md).

**Why it stays open.** Without the limit of 8, one common word fills a holder's uplink. Storing the answered queries across a restart would
put a record of searches on the disk.

**Test.** `known_issue_stranger_learns_that_files_have_one_holder`, expected to fail: 12 files give one hit from one holder, and 12 from
two. The other probes have no test.
