# An invite named the home address behind a VPN

## Found

An independent test of connections. After a VPN had become the default route, an invite still had the home router's mapped address.

## Cause

A mapping was published until its next renewal, whatever had become of its interface.

## Fix

It is published only while the address to which it forwards is, and reaches friends and beacons under the same rule as that interface.

## Test

`test_port_mapping_is_not_published_once_a_vpn_has_the_default_route` in `tests/nat`. On fb2d487, the invite had the address.
