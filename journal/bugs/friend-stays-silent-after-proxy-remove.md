# A friend stayed silent after `proxy remove` (partly fixed)

**Found by** [a trial of the measures against filters](../trials/filters.md).

**Symptom.** A friend behind a router had been told to stop dialing, and could not be dialed. The two stayed offline although they had a common friend.

**Cause.** A change of one friend's proxy sent no beacon.

**Fix.** Setting or removing it sends one. That also stops, within seconds, the dials of a running friend whose link was down when the proxy was set.

**What no fix can remove.** Without a path through other friends, no packet of the node reaches that friend. Its state is then the same whether or not the proxy has been removed, so a dial would also be sent while it is set.

**Cost.** One beacon for each such command.

**Tests.** `test_friend_behind_a_router_dials_again_after_its_proxy_is_removed` in `tests/nat`, and `friend_stays_silent_after_a_proxy_is_removed` in `tests/known-issues` for the rest.
