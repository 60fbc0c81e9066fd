# Tests changed by the groups of rows

| Test | Change | Reason |
| --- | --- | --- |
| `overwritten_page_costs_at_most_its_rows` | 200 rows instead of 3,000 with a passphrase. The case without one, and every assertion, is unchanged. | It damages each page in turn, and an encrypted row now takes a quarter of a page. 200 rows fill about as many pages as 3,000 did, in a tree of more levels. |
