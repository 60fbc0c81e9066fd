# A large batch of absent files is reported late (open)

**Found by** an independent test of the fixes of the core.

**Symptom.** `get` of 400 files that nobody has ends after 214 s instead of 32, while another download starts every 4 s.

**Cause.** It is the cost of [another fix](bug-batch-reports-online-holder-as-not-found.md): while some locators are answered, each download
waits for its three, of which the budget allows four a second.

**Fix.** None. The budget protects the network, and reporting after one locator is the wrong answer which that fix ended.

**Cost.** None.

**Test.** `known_issue_absent_batch_is_reported_late_beside_other_downloads`.
