# A file that has moved to another share is left out (open)

**Found by** an independent test of the fixes after 0.3.0.

**Symptom.** A file that you move to another share is left out as a copy, if a new file takes its former path.

**Cause.** Each share has its own transaction, which takes the moved content for a corrected one.

**Fix.** None yet.

**Test.** `tests/known-issues/accept_withholds_a_file_that_moved_to_another_share.py`, expected to fail.
