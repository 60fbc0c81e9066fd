# A proxy with a password did not stop the friend's dials

**Found by** an independent test of links and friends, on one core.

**How it showed.** After `proxy set ADDRESS --user USER`, the friend showed `no_response` and went on dialing the real address.

**Cause.** The address and the password are two commands. Each change of any proxy cleared all queued close packets, so the second erased those of the first if both ran in
one iteration. Two friends' proxies, or the two records of mutual invites, did the same.

**Fix.** Close packets are never discarded. Each is one more packet on a flow that was live in that iteration, so it shows nothing new.

**Cost.** None.

**Test.** `last_packet_is_sent_after_any_two_commands_in_one_iteration` tries all 16 pairs.
