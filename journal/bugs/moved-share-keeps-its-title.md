# A moved share cannot continue its stable link

**Found by** an independent test of an archivist's work.

**Symptom.** After the directory above a programme was renamed and shared, `collection create --title` said that the old path has the title.

**Cause.** The old collection counted as offered until a scan noticed the move, for which no notification comes.

**Fix.** A collection whose directory does not exist holds no title.

**Cost.** None.

**Test.** `programmes::moved_share_continues_its_stable_link_before_a_scan_has_noticed_the_move`.
