# An invite after a VPN's start named the observed home address

## Found

An independent test of the links. An invite that was made after a VPN had taken the default route had the home router's address.

## Cause

A friend's report stayed valid until its link moved or timed out, and for good if a host route kept the link outside the VPN.

## Fix

A connection remembers at which local address the report arrived. The report counts only while that address, and the one at which packets
arrive now, belong to a published interface. An invite reads the interfaces first.

If `listen` has an IP address, all reports count: that address may be a VPN's that never has the default route.

## Test

`test_report_from_outside_the_vpn_is_not_published` in `tests/nat`. On 8441465, the invite had more than the VPN's address.
