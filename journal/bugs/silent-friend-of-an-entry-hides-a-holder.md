# A holder missed searches while its entry's other friends were silent

**Found by** an independent check of clients' histories.

**Symptom.** A node that was on no route was killed. A search 0.5 s later was `complete` without the files of a holder whose entry
had no other friend.

**Cause.** An entry gives a query to its clients only when another friend has answered its offer, or if it has none. A dead friend counts as
online for 5 s, and a query expires after 2 s. Another holder's hit suppresses the repetition.

**Fix.** None is safe at the entry. Releasing the query on silence, or keeping it until the link times out, lets a hit prove that a client
of that entry has the file, which [the wait prevents](../repeated-queries.md). The second also keeps a search at a relay. The searcher has [no
sign of the loss](search-lost-at-entry-restart.md).

**Cost.** None.

**Test.** `known_issue_holder_misses_a_search_while_its_entrys_other_friends_are_silent`.

## The later fix

[A second query confirms every list](../confirming-a-search.md). It leaves after the dead link has timed out. The test is
`holder_is_found_after_the_only_other_friend_of_its_entry_has_died`. On real nodes, 4 of 4 runs found both files.
