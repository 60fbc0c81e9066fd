# Download all omitted rows after Find more had waited for an entry

**Found by** an independent test of the clients.

**Symptom.** The page listed 1,930 recordings, and Download all requested 1,203.

**Cause.** After 60 s offline, the page repeated a continuation as a new search, and kept the old rows. Only rows in the new search's order
are downloaded.

**Fix.** A continuation is repeated as one. A new search that is repeated clears its rows first.

**Cost.** While no entry is online, a first page's selection lasts a minute.

**Test.** `tests/browser/search.test.js`
