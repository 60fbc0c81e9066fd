# A used-up quota cost more traffic than being online

**Found by** an independent test of connections between friends.

**Symptom.** Nine friends' dials cost a disconnected node 4.3 GB a month, against 0.6 GB while it was connected.

**Cause.** Its friends did not know why it had closed, and its TCP port took each `ClientHello`.

**Fix.** A new close code tells them. They store it, and dial every 5 minutes until the next connection or beacon. The TCP port is closed.

**Cost.** When the quota returns, a friend behind a router connects up to 5 minutes later. A friend that missed the code, or runs 0.3.0, still costs 0.25 GB a month of UDP dials. Answering those to tell them
was rejected: 0.3.0 would repeat a whole handshake every 20 s.

**Tests.** `friends_rarely_dial_a_node_whose_quota_is_used_up_and_reconnect_afterwards`, and `test_used_up_quota_closes_the_tcp_port_and_slows_the_dials` in `tests/nat`.
