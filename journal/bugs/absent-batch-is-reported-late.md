# A large batch of absent files was reported late

**Found by** an independent test of the fixes of the core.

**Symptom.** `get` of 400 files that nobody has ended after 214 s instead of 32, while another download started every 4 s.

**Cause.** It was the cost of [another fix](batch-reports-online-holder-as-not-found.md): while any locator was answered, each download
waited for its three, of which the budget allows four a second.

**Fix.** An answer extends only the timeouts of locators that may have missed its holder: those sent since its download began to wait. It
still extends all if it answers a repeat, which shows a loss, or if no repeat has left for a second, so that none could show one.

**A second bug there.** Only a hit or a chunk ended `not_found`. It stayed while a retried route brought the holder's keepalives or its
`source_busy`. Those cells now end it too. They give a liar nothing that a forged hit did not.

**Left as it is.** Behind a congested relay each download waits for its three locators, so 400 absent files need about five minutes
(calculated). They show `congested` meanwhile, which is true. Absent files also wait while older downloads are still being found.

**Cost.** A file whose one locator was lost among hundreds of absent ones is reported with them, as it is without other downloads.

**Tests.** `absent_batch_is_reported_in_time_beside_other_downloads`, a known issue before, and
`holder_whose_keepalives_arrive_is_no_longer_reported_as_missing`.
