# The checker excused false breaks, and no test applied its timed rules

**Found by** [an independent check](../history-checker.md#an-independent-check-of-0dac84f), in which `ValidRoutes` passed a false `timeout`.

**Cause.** Any wipe of the last 720 s, anywhere, explained any `timeout`. `congested` and `source_busy` needed no cause. The only test that ran the
checker on a history skipped every timed rule.

**Fix.** Beyond 30 s, a wipe explains a `timeout` only at the downloader, if it was that of a possible source and came after the downloader's first
search for the file. `congested` needs a fault, a mirror or a second operation in the same component within 30 s. `source_busy` needs a mirror or a second
download of that file, or at the source of any of its files.

The stricter rule at once showed a bug of the node. In a simulated `faults` run of 80 nodes, 21 reports had no cause, and those that it listed were
`source_busy` for a file that nobody else was fetching. With [that bug](source-busy-is-reported-at-one-end.md) fixed, the same run has none.

The test on real processes now applies `ValidRoutes`, `NoFailure` and `NoStall`. In 12 simultaneous runs on a machine that was 81% busy, the longest
pause of the download was 2 s, against a limit of 30. `ReportedBreaks` has a margin of only 2 s, so it runs with `QuickRestart` and `Recall` on simulated
histories of `line-faults`, `route-age` and `busy-relay`.

**What stays.** A history names no path, so in a busy mesh `congested` always has a cause. Nothing compares the simulated link with the real one.

**Tests.** `earlier_wipe_explains_only_a_timeout_on_an_older_route_to_that_source` and `refusal_needs_competition`, whose histories passed
the old rule; `tools/vesna-sim/tests/checker.rs`.
