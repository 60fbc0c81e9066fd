# A restore over an older state kept the outdated secret of a friend

**Found by** an independent test of the operator's tools.

**Symptom.** Two friends invited each other again, and one saved a backup. Restored on a former computer, it never connected to that friend, and lost that friend's proxy and newer addresses.

**Cause.** The merge took the replaced state for the newer one, and copied its record over the backup's.

**Fix.** A record has the time of its invite, and the later one stays. For two records of an earlier release, the backup's stays if it was used after the friend's last dial of the other. Two versions of one record are merged: the higher serial numbers, the addresses of both, and either proxy.

**Rejected.** Keeping both secrets until one connects needs no clock, but lets the thief of the earlier secret displace the friend. The own serial number orders nothing, since the former computer dials when it is started for the restore. A counter of invites starts again when the list is lost.

**Cost.** A friend's record shows when it was made. Two records of an earlier release cannot be ordered if the friend never dialed the replaced one, which then stays. A clock that was behind at the later invite chooses the wrong secret. In both cases, a restore over a new node connects.

**Test.** `restore_keeps_the_secret_of_the_later_invite` and `restore_keeps_the_proxy_of_a_friend` in `backup::both_orders`.
