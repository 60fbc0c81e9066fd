# Saving a setting hid the loss of the proxy

## Found by

An independent test of the fixes to the operator's tools.

## Symptom

After `config.toml` had lost its `proxy` line, a change of any other setting deleted `proxy.required`. The next start connected directly.

## Cause

[The fix for edited files](confirmed-setting-is-not-saved-after-an-edit.md) made the marker follow the file, where an absent line reads
as no proxy. No release had this bug.

## Fix

The marker changes only if the file has a `proxy` line.

## Cost

None.

## Test

`operator::saving_another_setting_does_not_hide_a_lost_proxy`. Before, the node started.
