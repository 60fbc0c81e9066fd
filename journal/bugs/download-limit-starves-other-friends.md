# A small download limit starved every friend but the active entry

**Found by** an independent test of the reserve for the active entry, which had caused it.

**Symptom.** While a node with a limit of 200 kbit/s downloaded through its entry, its other friend had 8 kbit/s. Nobody got a byte of that friend's files, and some searches were `complete` without them.

**Cause.** The reserve followed all of the entry's traffic, so its bulk took up to 256 kbit/s first.

**Fix.** The reserve is at most 2.5 times the rate of the entry's search messages.

**Cost.** None. If those messages alone need the whole limit, they still leave each other friend only 8 kbit/s.

**Test.** `bulk_of_the_active_entry_leaves_another_friend_its_share_of_the_download_limit`.
