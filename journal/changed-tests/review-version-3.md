# Review of the tests that changed with version 3

A model-run review, by a model that wrote none of those changes. It read the changed lines of every test that existed at 61d13dc, and compared them with the lists.
No seed changed, no test is newly ignored, and no scenario file changed. `breaks.rs` is unchanged, and the checker only skips the benchmark's new event of a stream.
No test had to be restored.

## Limits, timing and workloads

| Test | Change | Verdict |
| --- | --- | --- |
| `hit_crosses_relays_that_have_crashed_…` | A hit now ends at a crashed relay. | Right: the design shortens only a query's route, and a crash takes links down. It also checks now that no other relay gets the hit. |
| `route_that_follows_a_starved_circuit_…` | Starves for 4 and 9 s, not 13 and 22 | Right: a circuit now breaks after 12 s, as the promise of 15 s requires. Another test keeps the longer times. |
| `circuit_that_passes_only_keepalives_…` | Expects a break, and a recovery in 15 s instead of 8 | Right, for that reason. The recovery needs a new circuit. |
| `common_word_in_a_small_library_…` | Up to 4,000 results instead of 2,000 | As strict in bytes: a hit has 512 instead of 1,019. |
| `weak_bridge_exceeds_its_budget_…` | 560 kbit/s instead of 1,400 | As strict: the queries take the same share of it. |
| `page_query_follows_a_late_hit_…` | From the latest hit, in 24 s instead of 16 | As strict. The 24 s only let the reaction occur, and the assertion is the same. |
| `count_busy_breaks` | Its downloaders share their downloads. | Right: otherwise no refusal occurs. |
| `priority_file_reaches_the_mirrors_…`, itself new | The listeners get 300 s in all, not 120 s after the last copy. | Relaxed to pass, as [its journal](../priority-files.md) says. The limits for the mirrors are unchanged, and the old code's 394 s still fail. The slow last listener stays a limit. |
| `large_collection_on_a_slow_downlink_…`, itself new | None | Its three seeds had passed by chance: 22 of 60 failed. [The batch was fixed](../groups.md), and the limit stays. |
| `stopped_entry_hands_over_its_client_…` | None | It passes its 4 seeds, but fails 7 of 200. That is not new: 11 of 200 fail with the protocol of version 2. The same seeds fail without packet loss. The cause is the test: the virtual hops of some holders delay a hit beyond its 2.45 s. In a copy of the scenario, 13 of 200 seeds failed, and the same 13 failed without the stop. On two of them a hit also missed the 2.5 s of draining, and the repeated query brought it 2 s later. |

## The lists

| List | Verdict |
| --- | --- |
| [wire](wire.md), [search](search.md), [transfer](transfer.md), [groups](groups.md), [mirror](mirror.md), [location](collection-location.md), [listening](listening.md), [restores](../editions-after-a-restore.md#changed-tests) | Correct. Only changes of names and types are unlisted. |
| [storage](storage.md), its last five rows | Correct. The three disk tests follow from the rule that only a command accepts a file. `download-list.test.js` still checks what Clear list reports. |

## Changes that no list had

| Test | Change | Verdict |
| --- | --- | --- |
| `tests/mutations`: two patches | Only their context | The same faults. All patches apply. |
| `tests/disk/run` | Runs each case by itself, four at a time | Every former case still runs. `changes_are_noticed_without_inotify` waits for its scan itself, with the same timeout. |
| `requests_for_one_hash_share_a_transfer` | It counted one locator, which a pause could make two. Now a second request must get chunks while the source is off. | Sufficient: the model of `vesna-downloads` also fails if a hash gets a second transfer. |
| `search_counts_the_sources_of_a_hash_…` | Repeats its search until both holders answer | Right: a holder's subscription can arrive after the query. A wrong count still fails at once. |
| `startup.test.js` | Waits for the `.desktop` file, not for any file | As strict |

## Later changes, up to 5212162f

None weakens a test. The guesser of `repeated_queries_find_the_entry_…` changed, and its thresholds did not; its new code was not read. The simulator's searches
get a timeout of a day, which keeps their former behaviour. The tests of the mirror's import and of the shortlist, all new, assert as much as before.

## Changed by this review

| Test | Change | Covered now by |
| --- | --- | --- |
| `long_description_arrives_whole_despite_lost_and_altered_pages` | Its longest name has 7,400 letters instead of 70,000, [which is refused](../reviews/version-3.md#long-descriptions). | `list_of_more_pages_than_a_window_arrives_whole_and_in_slices`, `description_that_would_stall_its_searcher_is_refused` |
