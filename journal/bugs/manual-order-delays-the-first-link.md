# In the manual's order, the first link could open nothing for a week

**Found by** the [tests of the manual's procedures](../procedure-tests.md), in 4 of 8 runs.

**Symptom.** After "Publish through a friend", the recordings were online, but the collection waited for Monday. "Wait until nothing is queued or waiting" took as long.

**Cause.** The custodian accepted first, so a small library had arrived, and the backlog had ended, before `collection create`.

**Fix.** The custodian accepts last. The node serves nothing from `deposit request` on, so that order is as safe.

**Rejected.** Releasing a first edition at once, which would show that its publisher is online.

**Test.** `procedures::publishing_through_a_friend`.
