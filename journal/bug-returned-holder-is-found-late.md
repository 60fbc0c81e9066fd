# In a busy network, a holder that returns is found late (open)

**Found by** an independent check of clients' histories.

**Symptom.** At 70 locators a second, a holder returned after 100 s. Five of eight downloads were still `not_found` 32 s later.

**Cause.** The interval between a download's locators grows with the time waited and the network's load, up to about 30 minutes.

**Fix.** None. A maximum below 30 s was tried. One waiting download then floods 3,052 locators a day instead of under 110, and
`waiting_download_never_stops_and_slows_with_the_load_of_the_network` fails. Repeating all locators when one is answered was not built: the
holder who answers would see which other files the same user waits for.

**Cost.** None.

**Test.** `known_issue_returned_holder_is_found_late_in_a_busy_network`.
