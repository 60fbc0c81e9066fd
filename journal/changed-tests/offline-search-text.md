# The text of a search without an entry

| Test | Change | Reason |
| --- | --- | --- |
| `tests/browser/search.test.js`, in two places | It waits for "the search cannot reach the network" instead of "the search has not left this computer". | A search through an entry that freezes has left the computer. The conditions and the timeouts are unchanged. |
