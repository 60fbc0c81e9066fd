# An invite that was accepted while its inviter was off never connected

**Found by** an independent test of connections between friends.

**Symptom.** Two friends behind home routers showed `inviter_unreachable` and `invite_pending` for over 20 minutes, with both online.

**Cause.** The acceptor sent one beacon. The inviter has no address for it, and so sends none.

**Fix.** The acceptor repeats it after a minute, and doubles that wait up to 20 minutes, until the invite connects or expires. Each repetition passes the ramp.

**Cost.** About 70 floods for an invite that stays unanswered for a day. After a long wait, the link comes up to 21 minutes after the inviter.

**Test.** `test_invite_that_is_accepted_while_the_inviter_is_off_connects` in `tests/nat`, and `open_invite_is_repeated_within_minutes_and_then_three_times_an_hour`.
