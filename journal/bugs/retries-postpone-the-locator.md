# Retries of broken routes postponed a download's locator for minutes

**Found by** the model of deposits under shifted clocks, seed 2.

**Symptom.** A `get` of 14 bytes took 207 s while its holder was online. It reported three breaks a second, and sent no locator.

**Cause.** Repeated searches had cached many hits for the file, and their routes broke together. Each break delayed the next locator by the
hit delay of the virtual hops, to hide the true round trip. The retries broke more often than that, so the delay never ended. In virtual
time, 16 routes delayed the locator by up to 631 s, until they expired.

**Fix.** Only a break that can make a locator due delays it in full. A locator that is already due for lack of a route leaves at the first
periodic poll after its delay, so its time does not show when a later error arrived. The same 20 seeds take at most 8.5 s.

**Cost.** Such downloads now use their share of the budget of locators.

**Test.** `retries_of_many_broken_routes_do_not_postpone_the_locator` in `endpoint::transfer::tests::locators`.
