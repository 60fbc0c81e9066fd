# Encrypted downloads waited for each other on a nearly full disk

**Found by** an independent test of downloads and editions.

**Symptom.** Files that fit one at a time never completed.

**Cause.** An encrypted download is saved through a decrypted copy, for which no space was kept.

**Fix.** Its demand includes the copy, and lasts while it is being saved. Decrypting in place was rejected: a crash would leave a file
that is half encrypted.

**Cost.** Fewer downloads run at once on a nearly full disk.

**Test.** `tests/disk/cases/downloads.sh`, `encrypted_downloads_leave_space_for_their_copies`. Before, it timed out.
