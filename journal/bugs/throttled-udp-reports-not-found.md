# On throttled UDP, `get` sometimes said that nobody has the file

**Found by** CI, in `test_throttled_udp_moves_to_tcp`.

**Symptom.** Behind a policer of 16 kB/s, `get` failed with `not_found` before the link had moved to TCP, or just after. On a full machine,
that was 3 of 50 runs at 51b5636, and 3 of 30 at 00903ed.

**Cause.** Without an acknowledgment no loss is declared, so such a window lowered the score of throttling. And the timeout for an answer
went on across the new link.

**Fix.** Such a window counts as lossy, and a new link to an entry restarts that timeout. The median move to TCP went from 17 to 12 s, under
unequal loads. Still, 2 of 70 runs failed or timed out.

**Cost.** A file that nobody has can be reported up to 24 s later after an entry connects.

**Test.** `windows_without_an_acknowledgment_count_as_lossy` and `new_link_gets_time_for_its_own_locators`.

An independent test of this fix found that an entry which reconnected every 15 s postponed `not_found` without a bound, and that a download
without any hit still failed just after a new link. One link between two chunks now restarts both the timeout and the count of locators:
`reconnecting_entry_postpones_not_found_only_once` and `new_link_postpones_the_error_of_a_download_without_a_hit`.

## The remaining causes

Traces of both ends' counters showed three.

| Cause | Fix | Test, in `virtual_time/tcp.rs` |
| --- | --- | --- |
| A probe of 280 kB, or bulk that had left at 12 MB/s, stayed in the pacer's backlog at an estimate of 10 kB/s. No lane sent for up to 30 s, also after the move to TCP. | A backlog is at most 500 ms and one message, and 100 ms once a probe is reported. | `policer_does_not_stop_searches_behind_dropped_probes_and_bulk` |
| Only the sender noticed the policer, and it could not dial the receiver behind its NAT. | A new signal, kind 5, makes the friend dial too. Earlier releases skip it. A false one causes only a dial that dropping UDP would cause too. | `receiver_behind_a_nat_dials_tcp_for_a_throttled_sender` |
| The policer passed the head of each probe at the line's rate, which raised the estimate to 10 MB/s every few seconds. | Below 70 kB/s, a probe that has lost three quarters has no result, and the next one waits for 30 s. | `head_of_a_policed_probe_does_not_raise_the_rate` |

| Debug build, beside other work | Before | After |
| --- | --- | --- |
| The test, 40 at a time: failures | 15 of 120 | 0 of 120 |
| Its move to TCP: median and maximum | 13 and 91 s | 10 and 14 s |
| 200 kB with TCP blocked too: `get` fails | 16 of 20 | 0 of 30 |

**Cost.** An idle link that cannot use TCP notices the end of throttling up to 30 s later.
