# In a quiet network, a node that does not relay found nothing through a partitioned entry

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

## The later fix

A node's own query is the missing traffic. Its other entries now send summaries while the network is quiet, and one that has not summarized two queries of a search is in another
part of the network. The search then starts again through it, and no relay sees both. The real script found the file in every run.

- Subscribing only during a search was rejected: it would show those entries when the node searches.
- Making that entry active was rejected: nothing tells which part is the larger, and a forged hit would choose it.

**Cost.** Each other entry sends a packet for each query, below 2 queries a second. A search in a partition takes about 22 s.

**What stays open.** The node's own files stay behind the cut-off entry: `known_issue_files_stay_behind_a_cut_off_entry_in_a_quiet_network`.

**Tests.** `search_goes_through_a_second_entry_only_if_its_queries_have_not_reached_it` and `download_finds_its_holder_through_a_second_entry_in_a_quiet_network`.
