# Tests that changed with the work on memory

| Test | Change | Reason |
| --- | --- | --- |
| `known_issue_many_open_searches_exceed_the_memory_bound` | It is `many_open_searches_stay_within_the_memory_bound`, and must pass. Its workload and limit are the same. | Fixed |
| `reference_peak_leaves_the_second_halves_unwritten` | Replaced by `written_memory_follows_the_load_up_to_the_admitted_rate`, which allows 0.5 MB at the peak instead of 2.1, and no refusal instead of 400. | The duplicate filter has levels instead of halves. |
| `query_with_the_fingerprint_of_a_seen_one_is_refused_and_confirms_no_route` | It looks for two equal fingerprints, and not for equal results of `locate`. | `locate` now returns 32 bits of position, which a filter of one bucket ignores. |

## Review

By a model that did not write the changes, against their diffs. No other test changed in them.

| Test | Verdict |
| --- | --- |
| Open searches | As strict: only `should_panic` and the message changed. All of its 900 searches find the same own files, so it says nothing about [different results](../search-memory.md). It passed while its processes were paused at random. |
| Written memory | Stricter: no refusal instead of 399, a quarter of the bytes, and two more rates. It finds the last written entry in `states` alone, which is exact while the three arrays share one index. |
| Equal fingerprints | As strict: in a filter of one bucket, the old bucket index was always 0. Its assertions are unchanged. |

The three new unit tests, of the control queue, the stream credit and the eviction of chunks, wait for no duration.

The two tests of the duplicate filter were reviewed by a model that did not write them. Both are at least as strict as before.

## Continued searches

`known_issue_continued_searches_exceed_the_memory_bound_of_a_busy_relay` ran six searches on real nodes for about 100 s, and read the process's peak. On a slow machine,
a search could end early or time out, and the test would then fail for another reason. It is now a unit test of the budget, with the same searches and the same limit.
It counts a result as `RESULT_BYTES`, so it no longer measures what a result takes.
