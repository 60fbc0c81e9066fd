# Review of the durability check and of the last fixes

By a model that wrote none of the product, [the check](../durability-check.md) or those fixes. It also made the changes below, which nobody else has reviewed.

## The check

Each of the checker's three corrections agrees with the manual, but each allowed more than its case needs.

| Rule | It accepted | It now requires |
| --- | --- | --- |
| `NotReleased`, after the first correction | Serving an unreleased file that a rollback may have lost or withheld | Such a file is not served before a release. |
| `Withdrawn`, after the second | Serving an edited file that was ever renamed | A withdrawal after the last rename holds for the path. |
| `Upgraded`, after the third | Any offer by hash, before or after the upgrade | Only an expired offer may differ, and it must end. |
| `NotEarly` | An early episode, if a crash had cut the reply to `publish --at` | It is early unless another command may have accepted it. |
| `Available` | One verified byte | A completed download |
| `AbsentTraces` | A hash in binary, and anything past 500 kB of the database or the cache | Neither. Only recordings are still cut there. |
| `Granted` | The driver repeated `follow add` until it found the edition, which avoided a defect. | One `follow add`, as before seed 16 |

The driver's other corrections, larger disks and the repetition of a killed `backup import`, weaken no rule.

Seed 19 on a build from before the two fixes below, and seed 20 on one with them, passed the new rules in 200 s each. On seed 19, `NotReleased` had 308 cases instead of 285, and
`NotEarly` 324 instead of 320. A falsified reply for `Available` and one for `Upgraded` passed the old rule and violated the new one. The stricter
`Withdrawn` and `AbsentTraces` were not seen to fail.

## Other changed tests since ed617076

Apart from those of [the catalog's review](catalog-review.md), from their diffs:

| Test | Verdict |
| --- | --- |
| [`MatchingResults`](checker-months.md) | It accepts only what the manual documents. Its 13 negative cases include another month, year and field. |
| The transfers' `Testbed` | It marks a delay of zero unless a test sets one. No assertion changed. |
| `relay_that_discards_cells_in_one_direction_is_reported` | Its interceptor moved out of the function, unchanged. |
| [Two tests of `remove_download`](records.md#one-transaction-for-a-deletion) | As strict: one more call, which the node makes too. |
| [The known issue of continued searches](memory.md#continued-searches) | Weaker than its first version of the same day: it computes the budget, and would miss a result that grows beyond `RESULT_BYTES`. It is expected to fail, and so guards no promise. |

## The fixes

| Fix | Sibling case |
| --- | --- |
| Delete's flush, 0ab6342b | **On a full disk, Delete reported success and the name stayed in `index.vesna`,** since the rewrite needs space. The cache is now deleted then. An error instead would have left the name. The cost is hashing the library again if the node restarts before space is free. `deleted_download_leaves_no_name_on_a_full_disk` fails without it. |
| The hold of locators, c8959d03 | None was found by reading. A timeout has no hold, but its deadline counts from a cell that the relay has seen, so it shows no round trip. |
| Stalled downloads, 3ffcd858 | A stalled download that is being played still defers all other slow ones until it breaks. That costs only time, and stays: four more downloads would compete with the stream. |
| Delete in one transaction | None was found by reading. Every removal passes the one place that commits the batch, and a row is erased only after its directory's flush. |
| [Page queries and common words](../bugs/page-queries-make-a-word-common.md), 3a11c38f | By reading, it gives a prober nothing new: six samples set the same flag and class before, page queries can now do less to a sample, and both counts are of public floods. No guesser of the anonymity benchmark times that flag, before or after. |
| The feed that replied `edition_not_found` | A downloaded edition is now stored for a followed link that has none, without a query. An own edition is not, since it may be unreleased. A link that has a list still changes only by a poll or an import. `feed_of_a_link_that_no_poll_has_found_lists_the_downloaded_edition` fails without it. |
