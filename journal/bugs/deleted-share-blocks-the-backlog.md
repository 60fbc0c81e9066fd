# A deleted share blocked the backlog

**Found by** an independent test of the fixes of deposits.

**Symptom.** One of two shared directories was deleted before its transfer, and the other's files were not released. The fix of
absent-disk-splits-the-backlog caused this.

**Cause.** The backlog waited for a deleted share as it does for an absent disk.

**Fix.** It waits for no file that is known to be deleted.

**Cost.** If the directory returns after the release, its files follow the schedule.

**Test.** `deposit_withdrawals::deleted_share_does_not_block_the_backlog`, which timed out at the release before.
