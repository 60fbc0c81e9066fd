# Mutual invites dropped the host name

## Found

An independent test of connections. One of two friends no longer resolved the other's dynamic DNS name.

## Cause

Only the record of an accepted code has host names, and at one end that record was dropped as redundant.

## Fix

As soon as both records name the same key, the invite's record takes the addresses of the other. That also covers an accepted code that
never connects and expires.

The test showed a relative: one end could drop the redundant record before the other had completed it, which then stayed for good. Each
end now drops it as soon as the record that is kept has connected.

A name that an earlier release has dropped does not return.

## Test

`invites::both_of_two_mutual_inviters_keep_the_host_name_of_the_other` in `vesna-node`. Before, one node stored no address.
