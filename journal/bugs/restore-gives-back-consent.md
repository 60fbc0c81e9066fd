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

An independent test of the connections then read that a restore also replaced a `listen` address that confined the node to a VPN. A specific
local address now stays, with the backup's port (`operator::restore_keeps_the_address_to_which_this_computer_is_confined`).

## Cost

A user who shared downloads turns that on again. A client of `POST /api/startup` must send `resume_mirror`.

## Test

`operator::restore_gives_back_no_consent_and_lifts_no_limit`. On fb2d487, `mirror_quota_gb` is 1 instead of 0.
