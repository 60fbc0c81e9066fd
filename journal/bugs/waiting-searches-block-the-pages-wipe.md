# Waiting searches in six tabs delayed the page's wipe

**Found by** an independent test of the page.

**Symptom.** With no entry online and a search in each of six tabs, **Destroy** did nothing for 39 to 50 s.

**Cause.** A browser opens six connections to a host. A search that waited for an entry held one, and renewed it every minute.

**Fix.** The page closes a search as soon as it is reported as offline, and repeats it every 3 s while the tab is visible. A first version cleared the results at each attempt; they now stay until the new search has started.

**Cost.** A waiting search starts up to 3 s after an entry returns, and in a hidden tab only once that is shown.

**Test.** "searches that wait for an entry leave the other tabs a connection", in `tests/browser/search.test.js`.
