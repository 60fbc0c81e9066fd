# `get` said that nobody has a file just as an entry connected

**Found by** an independent test of the [fix for throttled UDP](throttled-udp-reports-not-found.md).

**Symptom.** With five entries that connected 1 s apart, `get` failed with `not_found` after 5 s, and the download completed a second
later. The same happened when the only entry returned after the third locator.

**Cause.** Each new link causes a locator at once, and every locator but the newest counted as failed. The restart of the count for a new
link needed a running timeout, which a node without any entry does not have.

**Fix.** A locator within 8 s of another does not count. The count gives no error while a new link's locator is unsent or under 8 s old,
and its one restart applies after a time without an entry too.

**Cost.** While the only entry never stays connected for 8 s, `get` went on waiting, until a [later fix](get-never-ends-while-the-only-entry-restarts.md).

**Tests.** `locators_of_entries_that_connect_together_count_as_one` and `only_entry_that_returns_gets_time_for_its_locator`.
