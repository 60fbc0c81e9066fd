# A friend's record has the time of the last connection (a limit of the design)

**Found by** an independent test of what a seized disk shows.

**Symptom.** The serial numbers in `friends.vesna` give the time at which each friend last connected or dialed. It is one time for each
friend, or a few after jumps of its clock. A passphrase encrypts it.

**Cause.** A serial number is its sender's clock, and the highest one is stored, so that a recorded dial gets no reply after a restart.

**Fix.** None. Two were built.

| The stored number is rounded to a day | Result |
| --- | --- |
| Downward | A replay gets a reply: `replays_get_no_reply_after_a_restart_with_another_clock` and a test of beacons fail. |
| Upward | The friend's dials are refused until midnight: five tests fail, such as `a_crash_at_any_step_of_pairing_is_survived`. |

No other encoding helps. A record that refuses the last dial and accepts the next number shows that number to whoever can try it. Advancing
the stored number with this node's clock would lock out a friend whose clock has stood still, and every friend after a jump of this one.
Serial numbers that are not times would help, but a restored disk image needs the clock to get past the numbers that it has forgotten.

A combination was examined and not built: advancing the number with this node's clock, but only to the end of its day. The record would
still show the day, and a jump of this clock or a friend's stopped clock would refuse that friend's dials for up to a day.

**Cost.** None.

**Test.** `known_issue_record_of_a_friend_has_the_time_of_its_last_connection`.
