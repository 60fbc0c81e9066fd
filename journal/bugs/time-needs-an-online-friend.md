# `publish --at` refuses a full date without a confirmed clock

**Found by** a review of the documented limits.

**Symptom.** No later time was accepted while no friend was online, or while a sole friend's clock was ahead.

**Cause.** The check against a clock that is behind applied to every time, although it can shift only one that is computed from it.

**Fix.** A time with a year, a month and a day needs no check. The release still waits for the own clock and the friends' median: of two clocks that disagree, a node
cannot tell the right one, and late is safer than early.

**Cost.** None. `18:00`, `in 2h` and an RFC 3339 timestamp, which a script may have computed, are checked as before.

**Test.** `programmes::time_with_a_full_date_needs_no_online_friend`, `programmes::known_issue_slow_clock_of_a_sole_friend_delays_an_episode`.
