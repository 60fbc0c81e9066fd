# The mirror followed a new catalog with the old quota

**Found by** a reading of the code, then reproduced by the test below.

**Symptom.** The dialog saved a lower quota only after the lookup of the new catalog, so a tab that was closed meanwhile left that catalog
the old, larger space. A quota above the maximum was refused only after the catalog had changed.

**Cause.** Two requests, of which the slow one came first.

**Fix.** The page checks the range first. It saves a lower quota before the lookup, and a higher one after it.

**Cost.** A lower quota applies even if the link is then refused.

**Test.** "a new catalog never gets more space than was agreed to for it" in `mirror.test.js`.
