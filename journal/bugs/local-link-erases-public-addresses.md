# Friends who had met on a local network forgot their public addresses

**Found by** an independent test of connections between friends.

**Symptom.** Back at the public addresses of their last connection over the internet, both showed `no_response`.

**Cause.** Each connection replaced all learned addresses, and a friend on the local network advertises no public one that the other does not observe.

**Fix.** A connection to a private address keeps the last public address of each family.

**Cost.** Up to two more addresses are stored and dialed.

**Test.** `friends_that_have_met_on_a_local_network_keep_their_public_addresses`.
