# Any edit deleted the custodian's version

**Found by** the review of deposits, which left it open.

**Symptom.** A truncated or overwritten original destroyed the only good copy.

**Cause.** The old version must stop being served, since an edit may remove a voice, and deletion was the only means.

**Fix.** The custodian withholds it. The status counts such files, `deposit withdraw HASH` deletes one, and `deposit recover` reads one back over
the deposit's channel. Recovery by releasing it again was rejected, since it publishes what the edit removed. A custodian that is no longer an
entry also gets these requests.

**Cost.** Old versions take quota, and block `deposit stop`, until they are withdrawn. The protocol has a new request, which a custodian
announces in its report. It reads one chunk for each round trip. Whoever has the identity can now read the deposit without releasing it.

**Test.** `deposit_withdrawals::each_kind_of_edit_hides_the_old_version_which_can_be_recovered_or_withdrawn`. It fails on the old code, which has
no withheld version.
