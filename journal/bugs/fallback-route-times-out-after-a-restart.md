# A route through a retired fallback timed out after a restart (ended in 0.3.0)

**Found by** an independent test of routes and transfers.

**Symptom.** A file was found through its source's fallback entry, and another entry then came online. After the fallback had restarted,
the route timed out with every link up. The file arrived 15 to 19 s late, over a new route.

**Cause.** The source forgot that it [still served](route-dies-when-entry-comes-online.md) that link when the link went down.

**Fix.** The service is suspended while the link is down, and keeps its end time. It resumes only if the friend is still a trusted fallback.

**Cost.** A fallback that was down when the other entry came online now has the rest of its 11 minutes too.

**What stays open.** The same after a restart of the source. It would have to store through which friend it has lately answered, which a
seized disk would show, or serve every fallback after each start, also one that it has never used. Neither was built for a delay of 13 s.
The second would also leak: the endpoint knows only in memory which fallback was demoted because its identity was copied, so after a
restart the thief's old routes would fetch files again.

**Tests.** In the simulator's `reasons.rs`: `route_through_a_retired_fallback_works_after_that_has_restarted`, which saw a break before, and
`known_issue_route_through_a_retired_fallback_times_out_after_a_restart_of_its_source`.
