# On throttled UDP, `get` sometimes said that nobody has the file (partly fixed)

**Found by** CI, in `test_throttled_udp_moves_to_tcp`.

**Symptom.** Behind a policer of 16 kB/s, `get` failed with `not_found` before the link had moved to TCP, or just after. On a full machine,
that was 3 of 50 runs at 51b5636, and 3 of 30 at 00903ed.

**Cause.** Without an acknowledgment no loss is declared, so such a window lowered the score of throttling. And the timeout for an answer
went on across the new link.

**Fix.** Such a window counts as lossy, and a new link to an entry restarts that timeout. The median move to TCP went from 17 to 12 s, under
unequal loads. Still, 2 of 70 runs failed or timed out, both before the move; the cause of that is not known, and no test shows it reliably.

**Cost.** A file that nobody has can be reported up to 24 s later after an entry connects.

**Test.** `windows_without_an_acknowledgment_count_as_lossy` and `new_link_gets_time_for_its_own_locators`.

An independent test of this fix found that an entry which reconnected every 15 s postponed `not_found` without a bound, and that a download
without any hit still failed just after a new link. One link between two chunks now restarts both the timeout and the count of locators:
`reconnecting_entry_postpones_not_found_only_once` and `new_link_postpones_the_error_of_a_download_without_a_hit`.
