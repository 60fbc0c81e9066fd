# A report over TCP published the address behind a VPN

## Found

An independent test of the links. An entry friend had dialed a forwarded port over TCP. After a VPN's start, invites still had the home
router's address.

## Cause

`bug-invite-after-vpn-start-names-the-observed-address.md` judges a report by its local address, which only UDP recorded.

## Fix

A link on TCP takes that address from its first connection.

## Test

`test_report_over_tcp_is_published_only_until_a_vpn_starts` in `tests/nat`. Before, the invite had more than the VPN's address.
