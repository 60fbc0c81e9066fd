# A new private address removed the public one from invites

## Found

An independent test of the links. A node behind a forwarded port got a new lease while its link stayed up. Its invites then had only the
private address.

## Cause

A regression of `bug-invite-after-vpn-start-names-the-observed-address.md`. A report counts only for the local address at which it arrived,
and a friend repeats no unchanged report.

## Fix

Once packets have arrived at a new local address for 5 s, the report holds for that address. A friend sends a changed report as soon as it
sends to the new address, and a link that acknowledges nothing for 5 s is down.

Cost: on an idle link, invites lack the observed address for up to two pings after the change, which is 18 s.

## Test

`test_unchanged_public_address_outlasts_a_new_private_one` in `tests/nat`. Before, the public address did not return in 150 s.
