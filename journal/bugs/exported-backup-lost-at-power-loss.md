# An exported backup or key was absent after a power loss

## Found by

An independent test of the operator's tools.

## Symptom

`backup export` and `publisher export` printed "Saved". After the target disk lost its power, the file did not exist. The next step is often
a wipe, or a redirect that erases the key.

## Cause

`NewFile::save` did not flush the directory. See [the same mistake in the settings](proxy-setting-lost-at-power-loss.md).

## Fix

It calls `vesna_store::create_file`, as `publisher revoke --output` now does too. That also gives it the downloads' way of renaming on file
systems without hard links, such as a stick with exFAT, on which a later
independent test saw every export fail.

## Cost

One more flush.

## Test

`exported_files_survive_a_power_loss` in `tests/disk/cases/operator.sh`. On fb2d487: "the backup is lost".
