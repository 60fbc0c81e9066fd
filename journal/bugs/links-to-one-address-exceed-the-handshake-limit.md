# Two links to one address exceeded the limit on handshakes

**Found by** the developers, while [building that limit](../filters.md#a-token-bucket).

**Symptom.** Two friends at one address, or a redial just after a burst, opened more than three TLS connections at once, which some filters punish with a block.

**Cause.** Each session had its own token bucket.

**Fix.** The node has one for each destination, from which dials and further connections draw. Two nodes behind one router still have one each.

**Cost.** Links to one address open their connections more slowly, and a redial can wait for 450 ms, or for another link's connections.

**Test.** `links_and_redials_to_one_address_share_the_limit_on_handshakes`.
