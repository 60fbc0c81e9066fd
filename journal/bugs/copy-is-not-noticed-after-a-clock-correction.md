# A copied identity was not noticed after a clock correction

**Found by** an independent test of connections between friends.

**Symptom.** A node connected with its clock 3 hours behind, and the clock was corrected. A restored backup then took the link and stayed verified, with no warning.

**Cause.** After the copy's new epoch, the original's dials were answered only if they matched its clock as of the last handshake.

**Fix.** A node whose clock jumps sends a new serial number on each link. That does not cover a correction while the link is down, so a friend also answers a number whose time is that of its own clock, if no later
number of that epoch has arrived. Either rule alone fails one case of the test.

**Rejected.** Accepting every number that is ahead of the old clock would let a blocked and recorded dial be replayed for as long as that clock was wrong.

**Cost.** A new kind of signal, which 0.3.0 skips, and two stored fields. A blocked dial from a clock that was ahead can get one reply when its time comes, in more cases than before.
If the clock is corrected while the link is down, the friend's own clock is wrong too, and the copy connects first, the copy is still not noticed.

**Test.** `copy_is_noticed_after_the_clock_of_the_original_was_corrected`.
