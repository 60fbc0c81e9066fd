# A file that has moved to another share is left out

**Found by** an independent test of the fixes after 0.3.0.

**Symptom.** A file that you move to another share is left out as a copy, if a new file takes its former path.

**Cause.** Each share has its own transaction, which takes the moved content for a corrected one.

**Fix.** `share accept` passes the `command_id` of its first request to the later ones, which end the exclusions that the command itself has made for a correction. The result is that of one transaction.
A content that an earlier command has replaced still needs to be named, since it may be the uncut version.

**Cost.** None.

**Test.** `pending::one_command_accepts_a_file_that_has_moved_to_another_share_and_its_successor`.
