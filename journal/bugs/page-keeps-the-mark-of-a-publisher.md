# The page did not show a new publisher until it was reloaded

**Found by** an independent test of the page.

**Symptom.** After its publisher was added, a followed programme had neither the mark nor **Download ahead**.

**Cause.** The dialog reloaded only its own list.

**Fix.** It reloads the followed links and the downloads too.

**Cost.** None.

**Test.** `a followed programme gets its mark when its publisher is added` in `tests/browser/editions.test.js`.
