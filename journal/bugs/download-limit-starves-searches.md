# A download limit hid a node's files while most of it was unused

**Found by** an independent record of clients' requests, checked against the promises.

**Symptom.** With `relay = false`, nine friends, `download_limit_kbit = 128` and 400 searches a second, none of 10 searches found the node's
file. It received 20 to 26 kbit/s, and needed 50. A relay was found by 40% at 1,000 kbit/s.

**Cause.** Searches may use half of a friend's share, and a share counted as full only at three quarters. The unused part of the limit was
divided equally, so the entry got a third of what the idle friends left.

**Fix.** The unused part first raises shares below 256 kbit/s to 2.5 times their use, and only the rest is divided equally. A first attempt
divided it all by demand. An independent test showed that a steady download then held it, and that a small file from another friend took 7
to 9 s instead of 3 to 5. Searches may also take three quarters of a share
while its link carries no data. With all of it, no download could start.

**The limit that remains.** Each idle friend keeps 8 kbit/s, which is promised. So with eight of them, the limit must be 4/3 of the searches' rate plus about 75 kbit/s (calculated).
A relay must receive the flood too. Neither was measured again on real processes, so the manual keeps the earlier figures.

**Cost.** None measured.

**Test.** `unused_download_limit_goes_to_the_friend_that_sends_searches`, which delivered 81% before;
`steady_download_leaves_the_unused_limit_to_idle_friends`, which fails on the first attempt; 
`searches_pass_beside_idle_friends_under_a_small_download_limit`, the former known issue; and `download_starts_beside_searches_that_exceed_the_download_limit`.

## The later fix

A relay's limit was divided equally among friends that all send the flood, so its entry's summaries were dropped. The active entry's share now has a reserve. In virtual time, with nine
friends and 200 kbit/s, 138 of 601 messages of the entry arrived before, and at least 98% after. A real relay with 120 kbit/s and six friends missed 3 of 10 searches at 160 a second, and then none,
in one run each. The test is `searches_of_the_active_entry_pass_while_other_friends_fill_the_download_limit`.

A limit below the rate of the summaries themselves stays open: 15 bytes for each query are 48 kbit/s at the peak. Fewer would need a table of the client's files at its entry.
