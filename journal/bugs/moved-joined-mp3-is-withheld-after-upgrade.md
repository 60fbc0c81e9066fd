# A joined MP3 file that was offered before an upgrade is withheld when it moves (ended in 0.3.0)

**Found by** an independent test of [the search for joined tags](partly-parsed-tag-passes-as-clean.md), which had caused it.

**Symptom.** Such a file without a Xing header becomes `unreviewed` when it returns to its share, or is copied to another directory.

**Cause.** The upgrade does not search the audio of an offered file, so it does not record its content as accepted. Under a new path it is
searched and flagged.

**Fix.** Tried and undone: searching the audio at the upgrade. Another independent test showed that no MP3 file without a Xing header was
then offered until it had been read whole, 23 s for 577 MB at 30 MB/s, and that a file which moved meanwhile was still withheld. That outage
is worse than one review.

**Cost.** None.

**Test.** `known_issue_copy_of_a_joined_mp3_needs_a_review_after_an_upgrade`
