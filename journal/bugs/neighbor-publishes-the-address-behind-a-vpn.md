# A neighbor's report published the address behind a VPN

## Found

An independent test of the links. An entry friend in the same public subnet reached a node outside its VPN, and the node's invites had
the address that this friend observed.

## Cause

A report counted on whichever interface its link ran. And any link to a public address was proof that no kill switch blocked that
interface, although a kill switch lets the subnet pass.

## Fix

A report counts only if its link runs on a published interface and leaves that interface's public subnet. The same holds for the link that
admits a public address to a beacon.

Cost: a node whose only friends online are in its own public subnet has no public address in its beacons. A node that has seen no default
route has nothing but its subnets, so there a neighbor still counts.

## Test

`test_report_of_a_neighbor_is_not_published_behind_a_vpn` in `tests/nat`. On 8441465, the invite had the hidden address.
`addresses::a_friend_in_the_same_public_subnet_brings_no_address_into_a_beacon` in `vesna-link/tests/virtual_time` covers beacons.
