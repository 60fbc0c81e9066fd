# Tests that changed with the admission of circuits

| Test | Change | Why |
| --- | --- | --- |
| `known_issue_large_batch_on_256_kbit_receives_over_1_15_times_its_bytes` | Four seeds in place of one | Its one seed fell just below 1.15. Eight of ten seeds still give 1.16 to 1.21, so the bug is open. |
| The script `relay_restart_makes_the_holder_shed_its_downloads` | Replaced by `downloads_of_a_full_line_advance_within_10_s_of_a_relays_return` in the simulator | It had 600 downloads from a holder of 25 Mbit/s and an outage of 16 s, as the new test has. The new one counts every download that does not advance, and not only the congested ones. It judges those that advanced before the outage, as `QuickRestart` does. It has 4 downloads on each of 150 nodes, since 30 on a node now form a backlog. |
