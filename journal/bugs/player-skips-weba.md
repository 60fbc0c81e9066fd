# The player called a downloaded `.weba` episode missing

**Found by** an independent test of the clients.

**Symptom.** It went from episode 1 to 3, and said that 2 was missing.

**Cause.** `weba` was a recording for the library, but not for the player. The notice for a gap was that of a search, although the player
also skips formats such as WMA.

**Fix.** The player takes `weba`, and its notice names both causes.

**Cost.** None.

**Test.** "an episode with the extension weba is the next one" in `tests/browser/search-results.test.js`.
