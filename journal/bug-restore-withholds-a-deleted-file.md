# A restore leaves a deleted file withheld (open)

**Found by** an independent test of 65f0674.

**Symptom.** A publisher deleted a released file, hid directory names while the custodian lacked its disk, and restored a backup. The
returning disk kept the file, but never served it again.

**Cause.** By reading: `WithholdAbsent` overwrites the serial, which only the lost ledger knew.

**Fix.** None was tried. Before 65f0674, the file was served with its hidden name, which is worse.

**Cost.** None.

**Test.** None yet.
