# No list arrived over a route with a round trip above 4 s

**Found by** an independent test of searches over slow routes.

**Symptom.** Over 7 hops of 600 ms, a file with a long name stayed `not_found`, and a search for a directory of six episodes had no result.

**Cause.** An attempt at a list was removed after 4 s. Each retry had a new label and the same timeout, so every page arrived too late.

**Rejected.** A timeout that follows the time from the query to its hit. A holder that withholds a page would read that time, and so the searcher's distance, from the
interval between two requests. A forged late hit would also hold the allowance for longer.

**Fix.** An attempt that times out is suspended, and still takes its pages. A page that arrives twice shows that the timeout is too short, and raises it to 12 s for that attempt.

**Cost.** A list can have two attempts in memory instead of one. On such a route, the first pages are sent twice.

**Test.** `list_arrives_over_a_route_whose_round_trip_exceeds_its_timeout`.
