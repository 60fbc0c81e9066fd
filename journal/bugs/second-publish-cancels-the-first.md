# A second `publish` of one recording cancels the first

**Found by** an independent test of publishing.

**Symptom.** One recording was scheduled for two programmes. Both times were confirmed, and the first programme never got it.

**Cause.** A publication erased every other one with its hash, which was meant for a renamed file.

**Fix.** It replaces one of its content only if that no longer waits, or its file has left its path. A content's release time is the first of its rows. A custodian has
one time for each content, so a second time is refused there as before.

**Cost.** None.

**Test.** `programmes::one_recording_is_published_in_two_programmes_at_their_times`.
