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

Two cases remain. One is a second restore with a clock inside the first one's run. The other needs one-way loss, a kill and a step back of
under an hour, and ends within that step. A friend's dial is now also saved at once, and not a second later, which narrows the time in
which a kill lets its replay be answered.

## Test

In `vesna-link/tests/virtual_time`, `serials::a_node_whose_dials_got_no_reply_connects_after_its_clock_went_back` and
`a_backup_that_is_restored_again_with_an_earlier_clock_connects`. Before, neither connected.
`known_issue_second_restore_with_a_clock_inside_the_first_run_is_not_answered` shows the first remaining case.
