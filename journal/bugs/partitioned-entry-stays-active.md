# In a quiet network, a node that does not relay keeps a partitioned entry (a limit of the design)

**Found by** an independent check of clients' histories.

**Symptom.** The faster of two entries lost its link to the network, and kept one other friend. At 4 searches a second, a search was
`complete` and empty 20 s later, although the holder was a friend of the other entry.

**Cause.** The only sign of a partition is the ratio of the entries' query rates, which needs more than 8 a second.

**Fix.** None. Two were considered, and not built. Repeating an unanswered query through another entry shows a relay two entries of one
searcher, whose common friend is usually unique ([choosing entries](../choosing-entries.md)). A lower threshold only moves the limit: without
queries, both parts of the network look the same.

Nor can the test's rates, 0 and 4, be taken as a partition. A standby entry tells a client that relays nothing only of large changes
(`is_outdated` in `relay/clients.rs`), and a fall from 4 to 0 is none. So a whole network that has become quiet shows the same two numbers.

**Cost.** None.

**Test.** `known_issue_partitioned_entry_stays_active_in_a_quiet_network`.
