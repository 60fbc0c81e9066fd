# An edition took the user's name from an edit

**Found by** an independent test of everyday use.

**Symptom.** An episode was renamed and edited. The next edition moved it to `Title (retracted)`, under the publisher's name.

**Cause.** Every altered member of a signed collection was moved.

**Fix.** Only one that has a signed path is.

**Cost.** None.

**Test.** `edition_directory::edit_keeps_the_name_that_the_user_gave_it`.
