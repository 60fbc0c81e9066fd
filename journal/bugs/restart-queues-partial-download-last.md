# After a restart, a partial download searched last (partly fixed)

## Found by

An independent check of clients' histories.

## Symptom

With 2,000 downloads that had no holder, one that had been receiving data resumed 50 s after a restart.

## Cause

After a restart, a download without a chunk looks new, and new ones got their locators first. A repeated locator yielded to all of them too,
so one lost locator after a break had the same effect.

## Fix

The first three locators of a download that has chunks have a priority of their own. They alternate with all others, so thousands of partial
downloads do not block a new one either.

Among partial downloads there is no order by recency, which is not stored: 2,000 of them without a holder can still delay one by a minute or
more.

## Cost

None. The budget of locators is the same.

## Test

`partial_download_gets_three_locators_in_time_beside_thousands_without_a_chunk`, which got no locator in time.
`known_issue_partial_download_waits_behind_thousands_of_partial_ones_after_a_restart` shows what remains.
