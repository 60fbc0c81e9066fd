# A restore lists the files of a removal that reached no mirror (open)

**Found by** [the trial of browsing](../trials/browsing.md).

**Symptom.** A maintainer stopped soon after `catalog remove`, and a restore from its mirrors listed the files again. Nothing showed when the mirrors had the new edition.

**Cause.** Mirrors poll, every 6 hours at most, and an edition that only a lost disk had is gone.

**Fix.** `catalog health` counts the holders of the current edition, and a removal says to stay online until it does. The review asks about each restored file that the library has withdrawn. Nothing can return a removal that no surviving disk has. Waiting inside `catalog remove` was rejected: it can take hours, and a member can forge the count.

**Cost.** One more search for each check.

**Test.** `check_shows_whether_a_mirror_has_the_edition_with_a_removal`. `known_issue_restore_undoes_a_removal_that_reached_no_mirror` shows what stays.
