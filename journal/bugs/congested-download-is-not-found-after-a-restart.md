# A download behind a congested relay was reported as not found

**Found by** an independent test of the fixes of the core.

**Symptom.** After restarts of that relay, `get` said that nobody shares a file whose holder served the others. It showed since [broken
downloads get a turn](broken-download-is-queued-last.md).

**Cause.** The 24 s after a lost locator are meant for three locators. While routes are congested, the next one waits 32 s or more.

**Fix.** While routes are congested or sources busy, the timeout leaves time for the unsent locators. Resetting it at each refusal was
rejected, since a relay could then keep `get` waiting for an absent holder.

**Cost.** An absent holder behind a congested relay is reported after one to three minutes.

**Test.** `congested_route_is_reported_as_missing_only_after_three_locators`, which counted fewer before.
