# A weak relay passed no search over a link with a round trip of 1.3 s

**Found by** an independent test of searches over slow routes.

**Symptom.** On an idle line of five nodes, 40 of 40 searches were `complete` and empty if the middle relay had 800 kbit/s. With 20 Mbit/s, all found the holder.

**Cause.** A weak relay holds an offer for up to 1 s, and dropped the query after 2 s, before the friend's request arrived.

**Fix.** That of the [slow proxy](slow-proxy-hides-shared-files.md). The hold is unchanged. 40 of 40 searches find the holder.

**Test.** `weak_relay_passes_a_search_over_slow_links`.
