# The catalog's review took a programme's link offline

**Found by** an independent test with an archivist's tasks.

**Symptom.** After `share remove` and `catalog review --apply`, mirrors had the remaining recordings, but no edition of the link.

**Cause.** The review unlisted the edition that named the file, and did not list its successor.

**Fix.** The same change lists the library's next edition that is not outdated itself, and the question says so.

**Cost.** That edition's new files are listed only by `catalog add`, since the planned size could refuse them, and with them the withdrawal.

**Test.** `link_opens_from_a_mirror_after_the_review_has_unlisted_its_edition`.
