# 1,024 open searches lock the owner out of the API

**Found by** an independent test of the core under load.

**Symptom.** No further request was answered or refused, not even the wipe's.

**Cause.** At its limit of connections the API stopped accepting, and only event streams had a lower limit.

**Fix.** Of the 1,024 connections, 960 may carry any request. Each further one gets one response, which is `busy` unless the route is urgent.

**Cost.** A client beyond that limit is refused, where it waited.

**Test.** `urgent_commands::connections_beyond_the_limit_carry_only_urgent_requests`.
