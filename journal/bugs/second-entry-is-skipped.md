# A second entry is skipped by a repeated search (open)

**Found by** an independent test of the changes to searches.

**Symptom.** A node with `relay = false` has two entries that nothing else connects, in a quiet network. A file behind the standby entry is found once, and the same search or link then gives a `complete`,
empty list. So do eight searches at once, and any search for a file of a standby entry that has no other friend. 311cb78 found nothing in any of these cases.

**Cause,** from the code. `list_separate_entries` counts the node's own earlier query through the standby entry as evidence that the entries are connected. A leaf is not monitored, and a few own queries end the monitoring.

**Fix.** None was attempted. Ignoring the queries that were sent through that entry should end the first case.

**Test.** `tests/known-issues/repeated_search_skips_the_second_entry.py`, expected to fail.
