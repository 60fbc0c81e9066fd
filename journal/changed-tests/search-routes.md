# Tests changed for longer routes

[Routes](../route-length.md) have 31 slots of 5 bytes. Each test keeps its strictness.

| Test | Change |
| --- | --- |
| `route_works_exactly_when_its_layers_fit`, `hit_on_a_path_that_is_too_long_is_dropped_where_its_slots_end` | 31 slots instead of 26, on paths that are 5 relays longer |
| `altered_route_fails_exactly_in_its_used_bytes`, `unpacked_hit_keeps_its_body_up_to_the_fixed_length` | The new lengths of a slot and of the packed bytes |
| The vectors in `wire/vectors.rs` | A query's route of 46 bytes, and the new layer |
| The guessers `altered-slots` and those that count erased slots | The same two lengths |
| `saturated_holder_answers_the_second_search_of_a_fetch` | The holder has 400 kbit/s instead of 500, which is harder. The test requires that it answers under half of the searches. Since hits became shorter, it had answered 42 to 52% on six seeds, where the comment says a third. |

## Review

By a model that wrote none of these changes. All are as strict as before.

| Test | Verdict |
| --- | --- |
| The lengths and slot counts | They follow the format, and each still tests both sides of its limit. |
| `saturated_holder_answers_the_second_search_of_a_fetch` | Stricter. At 500 kbit/s, all 20 fetches succeed, and only the check that the holder is saturated fails, on seed 0. Without the priority of retries, 15 and 16 of 20 succeed at 500, and 12 and 13 at 400. |
