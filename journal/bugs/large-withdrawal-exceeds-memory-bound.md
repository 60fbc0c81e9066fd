# Withdrawing 40,000 files exceeds the memory bound (open)

**Found by** an independent test of the library.

**Symptom.** With 45,000 files, `share remove` of 40,000 took 108 and 118 MB, against a bound of 84. It fell after a restart.

**Cause.** Three threads each hold several lists of all withdrawn files, and the allocator keeps the peak of each thread. The command has
the entries, the hashes and the changes of its draft, the sketching thread the queued changes, and the scan the files, jobs, marks and
fingerprints. A release build went from 48 to 105 MB. With `MALLOC_ARENA_MAX=1` it still reached 88 MB, and after a restart 54 MB.

**Fix.** None. No one list accounts for the excess, and writing the drafts in parts would end their atomicity.

**Cost.** None.

**Test.** `known_issue_large_withdrawal_exceeds_the_memory_bound`.

## A second attempt

By heaptrack, with 45,000 files of long names: the library takes 570 bytes for each, which leaves 180 of the bound. The withdrawal's heap added 790, and the acceptance's 550.

| Change | What it removes, for each file |
| --- | --- |
| A queued job shares the path of its slot. A second scan had made a copy for each. | 200 bytes |
| The suspended files are freed in batches, as the transaction's lists grow | 260 |
| Sorted lists in place of three trees, and no second list of the removed entries | Not measured apart |
| Reserving those lists exactly; removed again | Nothing: 67 MB, against 63 and 66 without |

The peak of anonymous memory fell from 76 to between 63 and 66 MB, against a limit of 64. With 90,000 files it fell from 159 to 133 MB, against 98. So the bug stays open.

What remains is 220 bytes for each exclusion in the transaction, 300 for its other lists, and 310 of holes that the acceptance has left in another thread's arena. To fit into 180, a withdrawal would have to
take effect in batches before its commit. Its listeners read the library as it was before the command, so that was not built. See also [the allocator](../allocator.md).
