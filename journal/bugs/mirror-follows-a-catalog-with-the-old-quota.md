# The mirror followed a new catalog with the old quota (ended in 0.3.0)

**Found by** a reading of the code, then reproduced by the test below.

**Symptom.** The dialog saved a lower quota only after the lookup of the new catalog, so a tab that was closed meanwhile left that catalog
the old, larger space. A quota above the maximum was refused only after the catalog had changed.

**Cause.** Two requests, of which the slow one came first.

**Fix.** The page checks the range first.

**Tried.** Saving a lower quota before the lookup. An independent test showed that a mistyped link then deleted 4 of 6 copies, so that is
undone. A tab that is closed during the lookup still leaves the earlier quota.

**Cost.** None.

**Test.** "a refused link lowers no quota, and a refused quota follows no link" in `mirror.test.js`.
The test "known issue" beside it shows what stays open.
