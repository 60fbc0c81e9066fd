# Hits are lost across 16 relays or more (a limit of the design)

**Found by** an independent test of the protocol's core. Across 18 relays, for which the manual said that a route has room, a quarter of
the files were not found, and the lists were `complete`. Across 15, all were found. The brief asks for 7 hops.

**Cause.** Of a route's 26 slots, the end that starts it takes up to 5, and the other end erases up to 6 for its own virtual hops. The
figure of 18 counted only one end. An end cannot see how many slots are used, by design, so it cannot erase fewer on a long route.

| Attempt | Result |
| --- | --- |
| At most 3 virtual hops, and 1 more at a source, which leaves 18 slots | On 300 nodes, a friend found a holder's entry in 84 of 88 cases instead of 40, and named 10 of 123 holders instead of 3. Rejected. |
| Longer routes | Every relay of an earlier release would reject them. Not built. |

    vesna-sim anonymity --nodes 300 --experiment holders --compare 'virtual_hop_weights=[1,2,3,3] source_hop_weights=[1,2]'

The manual now gives the true number, 15. `every_hit_crosses_15_relays` tests it, and `known_issue_hits_are_lost_across_18_relays`
shows the loss.
