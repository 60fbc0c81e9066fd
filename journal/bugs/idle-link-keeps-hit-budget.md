# A relay kept the time of a link's last hit

## Found by

A reading of the code against the promise that a relay has no record of a search after 60 s.

## Symptom

No output showed it. A relay's memory kept, for each link, the balance of its budget for redundant hits and when that was last used, for as
long as the link stayed up. It named no query.

## Cause

A token bucket and a rate meter change only when they are used. The same held for a link's rate of sent bytes, its time of the last cell,
its count of hits, its allowance of queries, its rate of requests, and a client's allowance and budget.

## Fix

Every 10 s, and only while something is left to erase, the relay resets each of these that has been unused for 30 s. `count_search_records`
counts that timer, so the existing test of the 60 s covers it.

A link's shares of requested offers and of undelivered requests remain. They are averages over its whole connection that judge the friend,
and hold no time, count or rate.

## Cost

Up to four more wake-ups after the last message.

## Test

`idle_link_keeps_no_rate_or_time_of_its_hits` and `no_node_holds_a_search_for_60_s`. Both fail if the hit budget is not erased.
