# A damaged file kept its signed name

**Found by** an independent test of downloads and editions.

**Symptom.** `get --all` saved the right file as `01 (2).mp3`, and left the damaged one as `01.mp3`.

**Cause.** The damaged file was detached only if an earlier check had noticed it.

**Fix.** Requests check first, and a verification that fails marks the file as altered whatever its stamp. The member then waits until
that file has moved.

**Cost.** A damaged file is hashed twice.

**Test.** `edition_files::damaged_episode_gives_up_the_signed_name`, with a truncation, an edit, and an edit that keeps the
modification time. Before, it failed at the first.
