# A start before the VPN published the real address

## Found

An independent test of the links. A node that started without a default route told a friend the address of an interface that their link
did not use.

## Cause

Without a default route, all interfaces are candidates. They were one list, so a link on any of them published all.

## Fix

Each address has its interface's name. A friend is told only the interface of its own link, and a beacon has only those that carry a link.

An invite has no link to judge by, and still names all interfaces until a default route has been seen.

## Test

`test_friend_is_told_only_its_own_interface_without_a_default_route` in `tests/nat`. On 8441465, the friend stored the hidden address.
