# A full Download ahead gets one new episode a day (open)

**Found by** a review of the design of prefetching.

**Symptom.** A programme with several episodes a day reaches twice its count, and then lacks its newest episodes.

**Cause.** At most one prefetched episode is deleted a day, and at most twice the count are kept.

**Fix.** None, and none was built. Keeping the newest needs more space or faster deletion, and both limits bound what a seized key can do. Deleting only the episodes that are still listed does not help: a thief can list them behind new ones, and they may be the last copies.

**Cost.** None.

**Test.** `known_issue_full_prefetch_gets_one_new_episode_a_day`.
