# A friend that missed the news of a proxy dials directly (partly fixed)

**Found by** [a trial of the measures against filters](../trials/filters.md).

**How it showed.** A friend that was offline when the proxy was set, or that lost the link's last packet, dialed the real address until the proxy connected: for ever, if it has no open TCP port.

**Cause.** Only a link carried that news.

**Fix.** A beacon of a node with a proxy for its recipient has the single address `0.0.0.0:1`, and the recipient stores that it must not dial. A friend that returns sends a
beacon for each offline friend, which is answered, so the dials end after one exchange through the mesh. 0.3.0 drops that address as undialable. The beacon's length and
timing are unchanged, and its MAC and serial number keep others from forging or replaying it.

**What no fix can remove.** The first dials. Until a message reaches the friend, its state is the same whether or not a proxy was set, so it dials in both cases or in neither.
If it dialed nobody before hearing from them, a node with no link would never get one. One packet shows both addresses.

**Cost.** After `proxy remove`, such a friend waits for a dial, a beacon or `friend address`, as one that was told over the link does.

**Tests.** `beacon_stops_the_dials_of_a_friend_that_missed_the_last_packet`, and `known_issue_friend_that_was_offline_dials_directly_until_a_beacon`.
