# One of 2,000 downloads on a busy relay breaks as congested (open)

**Found by** `rotation_breaks_no_circuit_and_restart_fails_no_download`, on seeds that CI does not run.

**How it shows.** On seeds 3 and 5 of six, a download's circuits break as `congested` in the 30 s after the relay's key rotation, in which the test allows no break.

**Cause.** It is not the rotation: without it, the first such break of each seed occurs at the same microsecond, and others precede the 70th second. On both seeds they
affect fetch 4, and one other fetch once. Two of its breaks are 12 s apart, which is the time after which a starved circuit breaks. Why that fetch starves was not traced.

**Attempts.** None. A comparison with a run without the rotation would pass, but would hide the starvation, so the test is unchanged.

**Test.** That test with `VESNA_SEED=3` or `VESNA_SEED=5`. It has no expected failure: a seed takes two minutes, and any change of a timer draws the seeds anew.
