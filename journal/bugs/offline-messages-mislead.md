# Two messages about being offline misled

**Found by** an independent test of the page.

**Symptom.** A search through a frozen entry was said not to have left the computer. Friends whose addresses had both changed were never told of **Enter address**.

**Cause.** The first message stated more than the node had observed, and the second lacked a cause.

**Fix.** The search "cannot reach the network", and a friend who does not answer has that advice, on the page and in `friend list`.

**Cost.** None.

**Test.** `tests/browser/search.test.js` expects the first text, which changed its two assertions. The second has no test.
