# A relisted episode stayed in the directory for retracted files

**Found by** an independent test of the fixes to downloads.

**Symptom.** The user renamed the collection's directory. An edition listed a dropped episode again, and `get` succeeded without moving it
back.

**Cause.** The old `Title (retracted)` counted as a directory of the user's.

**Fix.** A file is moved from any such directory beside the collection's.

**Cost.** None.

**Test.** `edition_directory::relisted_episode_returns_to_a_renamed_directory`.
