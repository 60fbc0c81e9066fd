# Sharing a subdirectory after a restore withheld its waiting collection

**Found by** an independent test of the fixes of deposits.

**Symptom.** The collection was withheld, although no file was renamed. It came with a fix after fb2d487.

**Cause.** A restored node did not know what the collection names, so any change of a file's description counted as a rename, also another
depth of its directory.

**Fix.** The publisher reads each waiting collection that it does not know back from the custodian, before it renames or releases, and the
library [judges its paths](hidden-directory-names-are-released.md). The content stays in memory only. Accepting any depth was built
earlier and undone, since it released hidden names.

**Cost.** One more transfer of those collections after each start. The former rule still applies to a custodian of fb2d487, which cannot
send a file back, and beyond 16 MiB of collections.

**Test.** `deposit_withdrawals::subdirectory_that_is_shared_after_a_restore_withholds_no_waiting_collection`. Before, one file waited
instead of two.
