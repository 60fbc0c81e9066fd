# A confirmed setting lost to an earlier edit of the file

## Found by

An independent test of the clients.

## Symptom

The user edited `config.toml` while the node ran, and took that back with `mirror quota 0` or a request for the proxy. After a restart, the
edit was in effect: a mirror of 50 GB, and no proxy.

## Cause

Only values that differed from the *running* settings were written.

## Fix

Every setting that a request names is written. The proxy's marker follows the file, and not the running node.

Comparing with the file instead was rejected: if the file is absent, that would store the defaults.

## Cost

None.

## Test

`operator::confirmed_setting_replaces_an_edit_of_the_file`. On fb2d487, the quota is 50.
