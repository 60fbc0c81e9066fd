# Download ahead got one episode a day once it was full

**Found by** a review of the design of prefetching.

**Symptom.** A programme with several episodes a day filled twice its count, and then got only one of them a day.

**Cause.** Only the daily deletion made space. That limit keeps a seized key from erasing what may be the last copies.

**Fix.** The old episodes that were saved first keep half of both limits, and still go one a day. The others yield their space to a new episode, the last saved first, up to 24 files
and 2 GB a day. A daily programme holds no more than its count, so a seized key still erases one of its episodes a day, and otherwise only replaces its own files. The order is that of
the files' modification times, since an edition can reorder its list.

**Rejected.** A shorter interval, with which a seized key erases everything within a day. Replacing only what arrived in the last 24 hours, which does nothing for a computer that runs once a day.

**Changed promise.** "It deletes one untouched old episode a day" gains "and more recent ones when a new episode needs their space". Listeners get the newest episodes, as the manual says.

**Cost.** A seized key can cause 2 GB more traffic a day, and can at once erase the prefetched episodes beyond the count or beyond 1 GB. A follow has the optional field `replacements`.

**Test.** `prefetch::tests::full_prefetch_gets_every_new_episode`, which was an expected failure, and `seized_key_erases_one_genuine_episode_a_day_and_causes_bounded_traffic`.
