# A download got no byte for 43 s on congested routes (open)

**Found by** the checker, on seed 5 of `faults` at 2fc988c. The harness was on time.

**Symptom.** Operation 5825 advanced at 26.4 s, and lost its circuit to a fault at 32.7 s. Three more circuits ended as `congested`, and the
next chunk arrived at 69.8 s. The limit is 30 s.

**Cause.** Not traced. The only holder has an uplink of 1.8 Mbit/s, which was full for the whole run. The seed passed at a104ca3, so this
may be a regression.

**Fix.** None was tried.

**Cost.** None.

**Test.** None. That scenario showed it in its only run at this commit. One run each at 9e23426 and 9f3e819 violated nothing,
so it is intermittent.
