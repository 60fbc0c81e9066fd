# The page preselects a file that the user has left out

**Found by** an independent test of the page.

**Symptom.** **Publish an episode** and Enter published a withdrawn file, and the result did not name it. An unchecked file that was renamed after its preview was closed
was checked in the next one.

**Cause.** The list of files opened with its first row chosen. The sizes of unchecked files were remembered only within one dialog.

**Fix.** No file is chosen beforehand, each has its state beside it, and the result names it. The sizes last as long as the unchecked paths.

**Cost.** One more click.

**Test.** `publish.test.js` and `preview.test.js`.
