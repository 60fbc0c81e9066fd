# The port mapping of a listen address outlived a VPN's start

## Found

An independent test of the links. With an IP address in `listen`, an invite behind a VPN still had the home router's mapped address.

## Cause

`bug-invite-names-the-home-address-behind-a-vpn.md` tied a mapping to its local address being published, which that of `listen` always is.

## Fix

A mapping is published only while its local address is on the default route's interface, which is also the condition for making one.

## Test

`test_port_mapping_of_a_listen_address_is_not_published_behind_a_vpn` in `tests/nat`. On 8441465, the invite had the mapped address.
