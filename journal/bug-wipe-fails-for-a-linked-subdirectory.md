# The wipe fails for a subdirectory that became a link to a disk (open)

**Found by** an independent test of ab37e24.

**Symptom.** After `trees/` was moved to the root of another disk and linked, the wipe deleted everything, but said that files may be
hidden, with status 1.

**Cause.** By reading: the former directory's marker stays, and `list_covered_directories` follows the link.

**Fix.** None was tried.

**Cost.** None.

**Test.** None yet.
