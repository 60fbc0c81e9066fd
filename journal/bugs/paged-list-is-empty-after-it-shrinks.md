# A paged list was empty after it shrank

**Found by** an independent test of the page.

**Symptom.** After the only file of the last page was withdrawn, **Deposited files** showed no row and no pager. The list of files left out
had the same code.

**Cause.** The pager moved its offset, and only the library fetched the page again.

**Fix.** All three lists use `Pager.fetchPage`, which fetches again and drops superseded responses.

**Cost.** None.

**Test.** "the list shows the previous page after the last page's only file is withdrawn" in `deposits.test.js`.
