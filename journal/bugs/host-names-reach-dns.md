# Friends' host names reached DNS when they must not

## Found

An independent test of connections. A node without a proxy asked for a friend's `.onion` name at every dial. A second test saw a friend's name go
to the home router while the VPN of `listen` was down.

## Cause

Every name was resolved unless `listen` was off the default route. Without a default route, and on loopback, it counted as on it.

## Fix

Onion names are never resolved. No default route means no look-up and no UPnP. On loopback, only the hosts file is read.

Relatives: a look-up that was queued when a proxy was set no longer runs, `host_not_found` is cleared then, and the TCP port of a node with
a proxy is no longer open between the bind and the first iteration.

## Test

`test_dns_is_not_asked_*` in `tests/nat`, with a control. On fb2d487, the name server counted queries in all three.
`tcp_port_is_closed_until_a_mode_opens_it` covers the port, and
`test_unresolved_name_is_no_longer_reported_once_a_proxy_is_set` the error.
