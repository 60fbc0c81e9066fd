# A restore turned serving on again, and lifted limits

## Found by

An independent test of the page.

## Symptom

A user turned the mirror and the sharing of downloads off, set a monthly quota, and restored an older backup. All three were reversed
without a word, and the node stored copies again within 8 s.

## Cause

The backup's `config.toml` replaced the local one, except for the proxy and the download directory.

## Fix

`RestorePlan` combines the two. The stricter limit holds, `share_downloads` needs both, and the page and a terminal ask before the mirror
runs again.

`backup import` in a script still restores the mirror, and says so: the manual has promised that, and a custodian that is restored without
its mirror serves no deposit. Nothing is served before `friend restore`.

## Cost

A user who shared downloads turns that on again. A client of `POST /api/startup` must send `resume_mirror`.

## Test

`operator::restore_gives_back_no_consent_and_lifts_no_limit`. On fb2d487, `mirror_quota_gb` is 1 instead of 0.
