# A custodian of 0.2.0 halves the daily releases (ended in 0.3.0)

**Found by** an independent test of the fixes to deposits.

**Symptom.** With `--daily T --count 1` and an edition for each episode deposited ahead, episodes are released every second day.

**Cause.** That custodian counts editions toward `--count`, and the publisher now keeps each waiting edition.

**Why it is open.** No fix was tried. Keeping only the newest edition for such a custodian would again release no edition for a publisher
who deposits ahead, and a higher count could release episodes early.

**Test.** `deposit::tests::schedule::known_issue_custodian_that_counts_editions_halves_the_daily_releases`. It emulates the old counting by
removing the editions' suffix.
