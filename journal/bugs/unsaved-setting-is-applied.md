# A setting that could not be saved had already taken effect

## Found by

A review of every command that confirms a change.

## Symptom

`mirror_quota_gb: 0` failed because `config.toml` could not be written, and the mirror was destroyed all the same. By reading, a failed
removal of the proxy dialed friends directly for a moment.

## Cause

The API applied the change in order to validate it, saved it, and applied the old settings again after a failure.

## Fix

`Handle::check_config` validates without any effect. The API checks, saves, and then applies.

## Cost

None.

## Test

`operator::setting_that_cannot_be_saved_is_never_applied`. On fb2d487: "the mirror was destroyed".
