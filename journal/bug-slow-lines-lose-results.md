# Searches miss files on slow lines (open)

**Found by** the checker on real processes, and again on fb2d487 by an independent test of the core.

**How it shows.** Without any fault, `peak --nodes 200 --seed 1` has a recall of 75%, and behind the hop of `slow-hop`, 367 of 2,008 fetches find
nothing. Files behind a sole ADSL relay have a recall of 49%. Searches take up to 80% of such an uplink, against a target of half.

**Cause.** Every relay passes on every query, and a sole holder must answer each one that matches. [The bounds](recall.md#problem) show
that those lines cannot carry that: one holder needs 2.1 Mbit/s and has 1.37.

**Tried.** [Packed hits and a larger share](recall.md) gained 1.6 points. Favouring the links from which hits arrive fixed `slow-hop`, but is
a memory of searches that names a link, and was reverted. The budget and the recall compete for the same line, so neither can be met by
giving up the other: the holder's whole line would give 96%.

**Why it stays open.** A fix needs searches that do not flood. Mirrors on fast lines avoid the holder's case. The table of results had left
out some failing runs, and lists them now.

**Not explained, and without a test.** A series of 300 small files [took 114 s instead of 47](series-at-peak.md#a-possible-regression). On a machine
at 100% CPU, `busy-relay` broke 8,000 circuits as `congested`. Neither was run again.

**Tests,** expected to fail: `known_issue_slow_holder_misses_searches_at_the_peak` (80%), and
`known_issue_fetches_behind_a_slow_hop_find_nothing` (366 of 2,000 with the protocol of fb2d487, and 413 at 904357f; one seed each).
