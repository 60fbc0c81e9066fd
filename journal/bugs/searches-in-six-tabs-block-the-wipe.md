# Searches in six tabs hold back the page's wipe

**Found by** an independent test of the page.

**Symptom.** With no entry online, the browser did not send the wipe for up to a minute.

**Cause.** A browser opens six connections to one address, and each waiting search kept one.

**Fix.** The page logs its other tabs out before it sends the wipe, and not afterwards.

**Cost.** They are logged out even if the wipe then fails.

**Test.** `tests/browser/wipe.test.js`.
