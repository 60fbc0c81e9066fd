# After a remount, files of one size and time swapped their contents

**Found by** an independent test of shares on exFAT.

**Symptom.** Each of three recordings was served under the name of another.

**Cause.** A scan preferred an entry with the same size, time and inode to the entry at the same path, and accepted that move unread.

**Fix.** Without an exact identifier, the same path and then the same name come first, and a file with another name is sampled.

**Cost.** None.

**Test.** `remount_swaps_no_names` in `tests/disk`. Before, it failed with "the names have other contents".
