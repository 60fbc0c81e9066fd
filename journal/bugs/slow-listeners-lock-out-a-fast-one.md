# Slow listeners locked a fast one out of an idle holder

**Found by** an independent test of the core, on real processes.

**Symptom.** Ten listeners behind a relay of 400 kbit/s fetched one recording from a holder of 1,500 kbit/s. An eleventh, whose route avoided that relay, got
`source_busy` and no byte in 120 s, while the holder's line was two thirds idle.

**Cause.** A source served one download of a contended file for each 0.2 Mbit/s of its uplink. It counted them, whatever they received.

**Fix.** Beyond that count, the source tries *surplus* downloads while its uplink has room: a quarter of it is idle, or some downloads have far more than they
need. From its fifth second on, a surplus download stays only while it gets 0.2 Mbit/s. At most an eighth of the count is on trial at a time, and as many again whose open asks for several chunks,
which shows that their hit promised 0.35 Mbit/s. A first version had no such second group. Three refused slow listeners then took most trials, and in one of eight seeds the fast one got 2 MB in 120 s.

| Option, not built | Why |
| --- | --- |
| Refuse only while the uplink is full | The source cannot tell a slow relay before some listeners from a slow entry before all. Behind such an entry it would admit the whole crowd, and nobody could listen. |
| Count each download by its rate | The same. And a full line delivers less than its estimate, so it would never count as full. |
| Judge every download beyond the count by its rate | The count follows the estimate of the uplink, so each dip of that would break the newest circuits. |

**Cost.** If all listeners share a bottleneck beyond the source, the trials take about an eighth of it, in verified chunks for those who wait: behind a relay of 1 Mbit/s, simulated, the admitted ones of 30 went from 70 to about 60 kbit/s. A download that
fails its trial reports `source_busy` after 6 s instead of at once.

**Anonymity.** A refusal showed that the count was reached. Now it also shows whether the uplink has room, which the marks of hits show anyway.

**Tests.** On real processes, the original case passed twice; in the first run, the fast listener got 12 MB in 120 s.
`slow_listeners_leave_the_rest_of_an_idle_holder_to_a_fast_one` in the simulator, and `surplus_download_is_tried_beside_slow_ones_and_stays_only_if_it_is_fast`.
`admitted_listeners_keep_their_rate_while_a_crowd_waits_for_the_same_line` bounds the cost.
