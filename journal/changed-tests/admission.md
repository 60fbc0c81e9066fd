# Tests that changes of a source's admission have changed

| Test | Change | Reason |
| --- | --- | --- |
| `download_beyond_the_uplink_is_refused_unless_it_is_a_fast_holder` | Now `download_beyond_a_full_uplink_is_refused_unless_it_is_a_fast_holder`. The same three cases, at a full uplink. | It asserted a refusal at an idle uplink, which was [the bug](../bugs/slow-listeners-lock-out-a-fast-one.md). `surplus_download_is_tried_beside_slow_ones_and_stays_only_if_it_is_fast` has that case. |
| That test, and `contended_file_goes_to_fast_holders_first_and_to_the_others_equally` | A fast holder before 100 and 4 listeners has the factors 400 and 16, not 1. | It now [outweighs all listeners](../crowds.md#a-crowd-that-shares). |
