# After a restart, or a pause and a resume, a long series completed no episode

**Found by** independent tests of the core.

**Symptom.** 300 episodes from a holder of 1,000 kbit/s were paused for 2 s, or their node was restarted. In the next minutes none completed, about 250 were `congested`, the node flooded about 1,000 locators,
and it received 1.5 times the verified bytes.

**Cause.** Only a cached hit of a search joined a batch, so each resumed episode flooded its own locator and opened its own circuit. Unrelated downloads then overloaded the holder.

**Fix.** Downloads that the line cannot afford wait in a [backlog](../backlog.md), which alone ends the symptom. And each request stores a number for its search and directory, by which it joins a batch again.

**Cost.** One number in each request. It has a random key, since a search's ID repeats after a restart.

**Tests.** `series_from_a_search_needs_few_locators_after_a_restart`, which had 200 locators for 200 files, and `slow_line_carries_verified_bytes_under_any_number_of_downloads`.
