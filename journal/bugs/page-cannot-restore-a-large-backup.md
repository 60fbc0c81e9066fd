# The page could not restore a backup above 500 kB

**Found by** an independent test of the clients.

**Symptom.** The page saved a backup with 4,200 withdrawn files, and then refused it as damaged. Release 0.2.0 did not have this.

**Cause.** The limits of the command and the API grew when withdrawals entered the backup, and the page's did not.

**Fix.** The page reads 128 MiB, as they do.

**Cost.** None.

**Test.** "set-up restores a backup" in `tests/browser/startup.test.js` now has such a backup.
