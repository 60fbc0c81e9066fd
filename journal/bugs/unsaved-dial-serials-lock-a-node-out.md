# Unsaved serial numbers locked a node out (partly fixed)

## Found

An independent test of connections. A node whose dials had arrived without a reply restarted with a corrected clock, and was not answered.

## Cause

Dials did not update the stored number, and after the clock went back each dial added only 1 to it.

## Fix

Every dial updates the record in memory, which is saved hourly and at a stop. A start with a clock behind the stored number begins a new
epoch. Together with the open ranges of `bug-copied-identity-with-a-fast-clock-is-not-noticed.md`, that also answers a second restore of
one backup (K25), if its clock is before the backup, or is right and the first one's was ahead.

Reserving numbers ahead was rejected: each crash would look like a jump of the clock. A random epoch for each restore would close the rest
of K25, but fb2d487 would refuse half of all second restores.

A second restore with a clock inside the first one's run repeats that one's numbers, so no friend can tell it from a replay. A restored record therefore skips four more epochs whenever the
count of its unanswered dials doubles, and waits about as long as the first restore did. Using a high epoch for only some dials was rejected: the `Hello` must void them all, so it consumes the same epochs.

One case remains. It needs one-way loss, a kill and a step back of
under an hour, and ends within that step. A friend's dial is now also saved at once, and not a second later, which narrows the time in
which a kill lets its replay be answered.

## Test

In `vesna-link/tests/virtual_time`, `serials::a_node_whose_dials_got_no_reply_connects_after_its_clock_went_back` and
`a_backup_that_is_restored_again_with_an_earlier_clock_connects`. Before, neither connected.
`second_restore_with_a_clock_inside_the_first_run_is_answered` was the expected failure for the second restore.
