# Search results did not follow their downloads

**Found by** an independent test of the page.

| How it showed | Cause | Fix |
| --- | --- | --- |
| A deleted file still had "you have it" and **Play**. | `is_held` was read once, with the hit. | When a held result's download leaves the list, the page asks the node whether the file remains. |
| The members of a cancelled collection offered only **Show**, and **Download all** was disabled. | Any listed download counted as present. | A cancelled one does not. |

Clearing `is_held` without asking was rejected: **Remove from the list** keeps the file.

**Tests.** The first two of `tests/browser/search-results.test.js`. Before, one found no **Download** button, and the other could not
press **Download all**.
