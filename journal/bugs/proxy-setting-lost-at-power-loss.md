# A confirmed setting was lost at a power loss

## Found by

An independent test of the operator's tools.

## Symptom

`PATCH /api/settings` confirmed a proxy. After a power loss within the file system's commit interval, the node started without it, and
dialed its friends directly.

## Cause

`config.toml` had a writer of its own, which flushed the file but not the directory that the rename changed. `proxy.required` was not
flushed at all. The documents' writer did both, so the rule existed three times, and two copies were wrong.

## Fix

`atomic_file::write_file` is the one function that writes a whole file: documents, settings, the proxy's marker and exported files. The
temporary copy of the settings now has a fixed name, which the wipe deletes; a crash used to leave a `.tmp` file with the proxy's address,
which no wipe removed.

The other writers were checked. `api.json` and `login.html` describe a running process and need no flush. The entry for the start at login
is written by a library without one; losing it starts nothing.

## Cost

One more flush for each change of settings.

## Test

`settings_survive_a_power_loss` in `tests/disk/cases/operator.sh`. On fb2d487: "the proxy is lost".
