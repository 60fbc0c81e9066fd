# Probes and prefetching of followed links

## The problem

A followed link was looked up every 6 hours, after a delay of 30 minutes on average. In a trial, the page said "0 new" 18 minutes and two editions later.
No episode was ever fetched ahead, so each began with a lookup of 8 s and a transfer.

## Finding a new episode

| Option | Floods when the page opens, for *n* links | Verdict |
| --- | --- | --- |
| A full lookup of each link, at once | 2*n* | It shows every node which links belong together. |
| A search for each publisher's key | One for each key | No announcement has such a term. It would add 40 bytes to each hit, and a curator's 200 titles would answer from each holder. Not built. |
| A lifetime of a tenth of the edition's age, as in HTTP caches | Few | A daily programme would be stale for two hours, just when its episode is due. |
| A probe: only the search for editions, for the ten most active links | At most 10 in 10 minutes | Chosen |

A probe can only start a full lookup. It stores nothing and verifies nothing, so a member who withholds a revocation gains nothing from it, and one who
replays an old edition is outranked by the stored one. A forged one fails its signature. Links are ranked by the time since their last lookup, divided by the age
of their edition, so that repeated visits reach the quiet ones too. With 1,000 simulated delays, the median is between 45 and 65 s and the 95th percentile between 180 and 260 s.
On two real nodes, in one run, seven of eight new episodes showed 35 to 115 s after the page had opened, and the eighth not within 5 minutes. The first version
skipped a link that had been looked up in the last 10 minutes, as that one had. Such a probe is now postponed, by 2 minutes at most. With all eight links
just looked up, one run then took 135 to 336 s.

## What polling shows

| Who | Sees |
| --- | --- |
| An entry | Nothing beyond what it can learn of any search of its client's. The page's opening is now visible to it without a search. |
| A publisher or a mirror | Anonymous lookups of its link, whose rate counts its followers and shows their hours. A prefetch has the lowest weight, as a mirror's copy has, so its source learns that nobody is waiting. |
| A friend | The floods, like everyone, and when the node comes online. If the page opens with the node, a probe follows within 4 minutes. |

The last row is the price of "within minutes". A link with *f* followers has about 8*f* searches a day, so 4 minutes have one by chance with a probability of about
0.02*f* (computed, not measured). For 1,000 followers a probe is invisible; for five, three starts are good evidence. A search that the user types after a start has the same
weakness, but is not repeated every day. The delay counts only while an entry is online, so that waiting probes are not sent together when it connects.

## Prefetching

| Question | Options | Choice |
| --- | --- | --- |
| What is a prefetched file? | A single download; or a member of the collection | A member. A single download would be saved in `Title (2)`, without the publisher's mark, and `get` would fetch it again. |
| How is it selected? | `--only` with the newest hashes; or a selection of its own | Its own. `--only` declines all other files, so a later `get LINK` would have skipped them without a word. |
| Does it respect *declined*? | Always; or only deletions | Only deletions. Playing one episode leaves all others out, so nothing would ever have been fetched. A collection stores which files were never selected. |
| Who may delete? | The follow's record lists its files; or the collection marks them | The collection, since every command that names a file passes there and clears the mark. |
| Hash or stable link? | | The hash that the lookup has just verified. A request for a stable link follows redirects. It is not stored, so no restart resumes it without a lookup. |

A seized key chooses the list, so I went through what an edition can cause besides its newest files. An ordinary edition fetches the corrections of all saved files, and
copies a saved file to each further path that lists it, up to 500 times. Both would have bypassed the limits, and now wait for a command. A retracted file keeps its mark, or
a key that replaces its episodes every hour would have filled `Title (retracted)`. It can still have the user's earlier downloads of that programme moved there.

The limit of one deletion a day protects what may be the last copies from an empty edition. A programme with several episodes a day therefore reached twice its count, and
then got one new episode a day, until [the later episodes could replace each other](bugs/full-prefetch-gets-one-episode-a-day.md).
