# In a busy network, a holder that returned was found after up to 45 minutes (partly fixed)

**Found by** an independent check of clients' histories.

**Symptom.** At 70 locators a second, a holder returned after 100 s. Five of eight downloads were still `not_found` 32 s later. In the
third hour of a wait at the peak, one download's locators were 1,895 s apart.

**Cause.** The interval between a download's locators grew with the time waited and the network's load, up to 30 minutes times a factor of
0.5 to 1.5.

**The bound.** A relay may not remember a search, and a holder that announced its return would give away its online times. So a download must
poll, and each poll costs every node a query: *W* waiting downloads and *B* locators a second give a mean interval of *W* ÷ *B*.

| Option | Result |
| --- | --- |
| A maximum below 30 s | Tried. One download floods 3,052 locators a day, and 8,000 of them 280 a second, half of the peak's queries. |
| 2 minutes for each download | One waiting series of 300 episodes floods 2.5 a second (calculated), so 32 such users fill the budget that mirrors copy with. |
| Repeat all of a node's locators when one is answered | Not built. A holder could test at will which other files the same user waits for. |
| **2 minutes for each node**, shared by its waiting downloads | One download is found within 188 s, and *n* within 3*n* minutes, at most 45 as before. Of a series, some episode is asked for every 2 minutes. |

Above 160 locators a second, the reference peak, the interval grows with the fourth power of the rate. If each of 40,000 nodes had one waiting
download at the peak, they would then add 73 a second instead of 333 (calculated).

**Cost.** A node with 1 to 15 waiting downloads floods about 700 locators a day in a busy network, where it flooded 55 for each. 4,000 such
nodes add 33 a second, which slows the mirrors outside the peak (calculated). With 15 or more, nothing changes.

**Anonymity.** A quiet network already gave an entry's friends 1,000 samples a day of one locator, which is still the worst case. The interval
now also hints at how many downloads wait, up to 15, and the random factor blurs that. A member that floods locators restores the 30 minutes,
which it could cause before. `anonymity --nodes 1000 --experiment circuits` gives the same table before and after, since none of its
downloads waits that long.

**Collections.** When a repeated locator of one member brings a chunk, the other members of that collection search too. Their list is public, and
their first locators left together, so the holder learns nothing that links other files. Only a chunk triggers it, which cannot be forged, and a member's
locators stay 2 minutes apart. A first version skipped the members whose last locator was more recent than that, and they waited their whole backoff
again; now theirs is only postponed. All of 100 members arrive within 400 s of the return.

**Series.** Files that were requested one by one, from one visible directory in the results of one search, count as a collection. Whoever answered
that search could already link their downloads, by sending a hit for each. The directory alone is not enough: it is a stranger's claim, so a bait
could be given the directory of any other file. A restart forgets the series.

**Long waits.** The interval of a download may also grow to 1% of the time waited, up to 10 minutes. From its second day on, a node with one waiting
download floods 144 locators a day instead of 720, and finds the holder within 15 minutes instead of 3. With five or more, nothing changes.

**What stays, and why no rule ends it.** The last of 15 or more unrelated files can take 45 minutes. A file is found either by its own poll, or
because another file was found. The first is bounded by *W* ÷ *B*, so a shorter interval is more load. The second shows the holder of the other file
that one user waits for both.

| Option, not built | Why |
| --- | --- |
| Several locators in one query | Every relay links them. Salting them hides nothing from whoever has the catalog: 3 million hashes take 0.1 s. |
| The same with prefixes of 16 bits | Each download's first locator was whole, so a prefix identifies it among the network's few thousand waiting files. |
| Prefixes of 8 bits, answered only by holders that have just returned | About 1,600 false hits for each query at the peak (calculated). |
| After a completed download, one early locator for each other, within 5 minutes, paid from its next interval | No more load. But one bait makes a link about 7 times as likely (calculated), and baits can be repeated. |
| 5 minutes for each download | 15 downloads flood six times as much. |
| A returning holder floods a filter of its files | It publishes a library and its online times. |

**Tests.** `download_that_has_waited_for_hours_searches_every_3_minutes_at_the_peak`, and
`waiting_downloads_share_their_locators_and_yield_to_an_overload`, which bounds the cost and also passed before.
`returned_holder_of_one_member_makes_only_the_rest_of_its_collection_search`, `returned_holder_of_one_episode_makes_only_the_rest_of_its_series_search`
and `sole_download_that_has_waited_for_a_day_floods_under_300_locators_in_the_next`.
