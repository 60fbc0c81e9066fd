# A friend can confirm that a node serves a file (a limit of the design)

**Found by** the [anonymity benchmark](../anonymity-benchmark.md), and again with pings on real processes.

**How it shows.** A friend times the node's line while an accomplice fetches the file. Four such tests flag 49 to 79% of the publishers in two
minutes, and pings flag 9 of 10 on real processes. With a deposit, the start of a transfer still shows, and so does its end if either node
stops relaying or goes offline. Pings on real processes also flagged 2 of 10 depositors and 1 of 10 listeners; that cause is unknown.

**Cause.** The file and the friend's packets share one physical line.

**Tried.** A fixed split of the line between own and relayed traffic stops only one of the tests, and costs 44 to 48% of the median rate.
[Deposits](../deposits.md) take the file off the publisher's line and move
the risk to a custodian who has agreed to it. Padding hides the end of a deposit's transfer.

**Why it stays open.** Even with ideal pacing, a ping waits for the packet on the wire. No defence is known that keeps the file on that line.

**Test.** `known_issue_friend_confirms_that_a_node_serves_a_file`, expected to fail: every tested publisher without fiber is flagged. It
shares its run with the test of deposits. The start of a deposit has no test of its own.
