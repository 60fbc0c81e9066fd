# Two friends could learn the addresses of the others (a limit of the design)

## Found

A review of the links, as the known bug K42. Friends that report a false address of a node see its other friends dial it.

## Cause

Any two equal reports were passed on to everybody, whatever the other friends observed.

## Fix

A connected friend is told only an observed IP address that it observes itself, so no number of liars reaches it. Beacons and invites need
more than half of the connected friends. Observed IPv6 addresses are not used.

An entry that is the only friend online, or a majority, still chooses the address in a beacon. Requiring more would strand a node with one
reachable friend after a change of address, and a test of the address by the node itself can be forwarded by the liar.

That was then tried: without the entry's exemption the known issue is gone, but `a_beacon_reconnects_friends_behind_nats_after_a_move` and
seven cases of `tests/nat` fail, among them `test_two_nats_connect_through_a_beacon`. The node gets the same packets from an honest entry
as from one that reports its own address and forwards from there, so no rule passes on only the honest report.

Cost: a node behind an IPv6 NAT publishes no outside IPv6 address, nor does one whose friends each see another IP address.

## Test

In `vesna-link/tests/virtual_time`, `addresses.rs`. Before, the friend dialed the false address with two liars.
`known_issue_entry_that_is_the_only_friend_online_chooses_the_address_in_a_beacon` shows the rest.
