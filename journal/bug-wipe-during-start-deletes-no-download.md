# A wipe during the start of an encrypted node deletes no download (open)

**Found by** an independent test of the fixes to restores.

**Symptom.** Without the passphrase, `wipe --yes --downloads` destroys the keys, says that no download is deleted, and exits with status 1.

**Cause.** The node cannot give its list until it is unlocked.

**Fix.** None was tried.

**Cost.** None.

**Test.** None yet.
