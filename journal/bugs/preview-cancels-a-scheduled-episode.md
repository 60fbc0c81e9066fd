# Checking and unchecking a scheduled episode in the preview cancels it

**Found by** an independent test of the fixes to the page. No release had the bug.

**Symptom.** After two clicks that left the dialog as it was, its button withdrew the episode, and its time was gone.

**Cause.** [An earlier fix](unchecked-file-is-published.md) sent every unchecked path as an exclusion, which is a withdrawal.

**Fix.** A scheduled or damaged file is only taken out of the included paths. No option makes the node accept one, so it needs no exclusion.

**Cost.** None.

**Test.** "a scheduled episode that is checked and unchecked again keeps its time" in `tests/browser/preview.test.js`.
