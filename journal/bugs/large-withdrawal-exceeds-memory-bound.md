# Withdrawing 40,000 files exceeds the memory bound (open)

**Found by** an independent test of the library.

**Symptom.** With 45,000 files, `share remove` of 40,000 took 108 and 118 MB, against a bound of 84. It fell after a restart.

**Cause.** Three threads each hold several lists of all withdrawn files, and the allocator keeps the peak of each thread. The command has
the entries, the hashes and the changes of its draft, the sketching thread the queued changes, and the scan the files, jobs, marks and
fingerprints. A release build went from 48 to 105 MB. With `MALLOC_ARENA_MAX=1` it still reached 88 MB, and after a restart 54 MB.

**Fix.** None. No one list accounts for the excess, and writing the drafts in parts would end their atomicity.

**Cost.** None.

**Test.** `known_issue_large_withdrawal_exceeds_the_memory_bound`.
