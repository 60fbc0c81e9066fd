# Tests that changed with the trial of TCP

- `known_issue_line_of_64_kbit_is_overloaded` is the first case of `line_of_64_kbit_is_not_overloaded`, with the same line, seed and bound. That also asserts the bytes that arrive.
- `known_issue_trial_of_tcp_interrupts_a_policed_link` is replaced by `trial_of_tcp_does_not_interrupt_a_policed_link`, which asserts the same: the link comes up only once.
  The old test had no policer on TCP. Its TCP was unlimited until the link had moved, and stalled from then on, which no measurement before a move can predict. That run is
  still `move_to_failing_tcp_is_reverted_and_tried_again_later`, unchanged, which expects three connections of it. The new test polices TCP like UDP, as the bug's report says,
  at four rates, for both roles, with and without a NAT, and for twice as long. It also asserts that TCP was tried, and that 80% of the rate arrived.
- Four scripts of `tests/known-issues` passed, and are the four tests of `promises/slow_links.rs` now: `slow_proxy_hides_shared_files`, `weak_relay_behind_a_slow_link_passes_no_search`,
  `long_name_is_never_downloaded_over_a_slow_route` and `long_series_on_an_idle_slow_holder_is_never_found`.

**Second reading.** The successor for 64 kbit/s is as strict. That of the trial is weaker: it lacks a separate policer for TCP with a large burst, and `link_moves_to_tcp_that_is_three_times_as_fast` does not assert that the link stays there.
Since [the fix of that case](../bugs/policer-with-a-large-burst-passes-the-trial.md), the successor also runs with buckets of 64, 100 and 128 kB, and the other test asserts that the link comes up only twice.
No test covers the line that passes a link's round trip to the protocol, or the download of a long name over a slow route.
