# Many open searches exceed the memory bound (partly fixed)

**Found by** [the checker](../history-checker.md), and again with a script that opens searches through the API and does not read them.

**How it shows.** With 1,000 shared files that all match, about 370 open searches take a node's heap beyond its bound of 50.75 MB. The API's
1,024 connections limit that. Other users cannot cause it. Two related figures stay too: 54.8 MB against 52.6 at four times the peak with 30%
broad searches, which was not measured again, and up to 138 MB against a target of 100 when 100,000 shared files are moved at once.

**Cause.** Each open search keeps its results and its connection's buffers, about 130 kB here, and only their numbers are limited.

**Tried.** By heaptrack, results were 78 of the 101 MB of 900 searches. A common limit of 12,000 results kept the bound, but
[cut concurrent searches short](common-limit-truncates-searches.md), and was removed. A lower limit on searches would refuse those that
the test network's flooder and overload presets issue.

**Fix.** Searches that find the same description share it, with each other and with the record of recent results. A path is parsed only for
a list that is ordered, its series' name is stored only if it differs, and a collection's claim is boxed.

**What remains.** Searches now [share a budget](../search-memory.md). Continued ones may take 24 MB of it, and each search gets 400 results
beyond it, so a user can still exceed the bound. Six continued lists of 2,600 added 20.8 MB in one run of a debug build, where a busy relay has 8 MB left.
`known_issue_continued_searches_exceed_the_memory_bound_of_a_busy_relay` computes what the budget admits for them, 15.6 MB. No budget can hold both that and the whole lists; a result would have to shrink to 500 bytes.

**Related.** The tag parser [can panic](../library-index.md#the-tag-parser-can-panic) on a damaged file, which is caught. A failed allocation
in it could not be caught. No file that causes one is known, so it has no test.

**Test.** `many_open_searches_stay_within_the_memory_bound`, which was the known issue's test.

## Shared directories

By heaptrack, 7.7 of the 18 MB that six continued lists added were parsed paths, each with its own copy of the parsed directory. Consecutive hits now share that. The lists add 15.9 MB, against 20.9 before and a limit
of 8, so the bug stays open. The results themselves take 3.0 MB, and the hit cache 3.2. The known issue's test again runs the six searches on real nodes, and reads the process's peak.
