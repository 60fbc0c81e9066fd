# The page fetched another episode than the clicked one

**Found by** an independent test of the clients.

**Symptom.** The next edition had given the clicked episode's name to a new file, and that file was fetched.

**Cause.** When the page turned to the successor of a replaced edition, it requested the old paths.

**Fix.** It finds the clicked files there by their hashes. A retracted one is not requested, and the new list is shown.

**Cost.** A corrected episode needs a second click.

**Test.** "the clicked episode is fetched although the next edition reuses its name" in `tests/browser/replaced-edition.test.js`. Before,
that episode never arrived.
