# A restore dropped what the replaced node knew

**Found by** a review of the code, and an independent test of the operator's tools.

**Symptom.** A restore over a readable node turned `lan_discovery` on, reset the month's traffic, and lost later withdrawals, release times, friends, the custodian and a catalog's shards. It also returned the role of an entry to a friend who had lost it.

**Cause.** It took only downloads and proxies from that node. A setting without a rule of its own came from the backup.

**Fix.** `OpenedBackup::merge` keeps every key and the stricter restriction of both states. `RestorePlan::new` names every setting, so a new one does not compile without a rule.

**Cost.** `lan_discovery` is off after a restore on a new computer.

**Test.** The tests in `backup::replacement`.
