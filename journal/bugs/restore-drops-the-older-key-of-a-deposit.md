# A deposit that was accepted again lost its older copies

**Found by** an independent test of the restore after a forgotten passphrase.

**Symptom.** A custodian restored a backup from before a deposit, and accepted the request again. A backup with the first key then did not bring back the friend's only copy.

**Cause.** The deposit had two keys for one directory, and the merge kept only the current one.

**Fix.** The merge stores each intact copy that only the backup's key opens again, under the current key. Choosing either key would have lost the copies of the other.

**Cost.** That restore takes the time and the space for those copies. The files under the older key stay until the deposit is deleted.

**Test.** `backup::replacement::restore_joins_the_copies_of_a_deposit_that_was_accepted_again`.
