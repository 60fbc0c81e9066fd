# Withdrawing 40,000 files exceeds the memory bound (open)

**Found by** an independent test of the library.

**Symptom.** With 45,000 files, `share remove` of 40,000 took 108 and 118 MB, against a bound of 84. It fell after a restart.

**Cause.** Not traced.

**Fix.** None was tried.

**Cost.** None.

**Test.** None yet.
