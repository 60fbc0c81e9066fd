# Choosing among many entries

**Problem.** With half of the nodes offline, two entries leave a quarter of the users without one. Longer lists fix that, but the choice
among entries rested on their own word: an unverified second friend that announced 4 Tbit/s displaced a verified entry in 30 ms, and
each reconnection restarted the 20 s in which switches were free. An entry that had lost the rest of the network stayed active.

## Whose word counts

| Option | Verdict |
| --- | --- |
| Fill a vacancy only on verification | Two new nodes in a script would find nothing. |
| Rank an unverified entry last | Not enough. A standby entry may send its client any query, and so can list the library. |
| **A default entry is an ordinary friend while a verified or chosen one is online** | Chosen. Its link must also be up for 5 s, or it would win every start by connecting first. |

## The rate

The link layer knew only the rate *to* a friend, which ends at the node's own uplink. But every friend opens a connection with capacity
probes, and their arrival gives the rate *from* it, by the node's own clock. The meter is the most bytes in 20 ms. In virtual time, on
12 pairs of lines with no bulk, it read 0.85 to 1.26 of the lower of the friend's uplink and the node's downlink.

That still ends at the downlink, so the claim breaks ties, up to a factor. The table is a static model: 100,000 users of the mixed
lines with five entries each, among those that have a fiber entry, with that measuring error.

| Rate of an entry | Honest: a slower line is chosen, % | A liar without fiber displaces the fiber entry, % |
| --- | --- | --- |
| Its claim, as before | 0 | 100 |
| The claim, up to the rate to the friend | 16.8 | 0.3 |
| The claim, up to 100 Mbit/s | 0.0 | 24.5 |
| That, and up to 8 times the rate from the friend | 0.0 | 10.5 |
| **4 times** | 0.0 | 1.2 |
| 2 times | 0.5 | 0.0 |
| 1 time | 3.7 | 0.0 |

2 would do in the model. 4 leaves room for probes that share a downlink, as when all links come up at once. On 50 real processes
with emulated mixed lines, all started together, 44 had a fiber entry. It was active at 31 of them after 1 s, 43 after 3 s, and all after
10 s.

After start-up, switches for speed come from one bucket: three, then one per 5 minutes. A fixed interval was rejected, since a node
whose ADSL friend connects 30 s before its fiber friend would be slow for 5 minutes. A ban on an entry that has just gone offline was
rejected too: the restart of a fast entry would have the same effect.

## An entry that is cut off

The first guess, that such an entry hears nothing, is wrong for most users. The entry is still a friend of the user's own relay, so it
hears the whole flood through that, and routes run from the user to the entry and back through the user's line. They work, at less
than the user's uplink. Only a user who relays nothing was stranded.

| Signal | Verdict |
| --- | --- |
| A search has no hit, so try the next entry | Any holder could force a switch by withholding a hit, and a second entry would see the search. |
| The queries that the entry gets from others than the user's relay | A friend of the user could tilt it by flooding through that relay, and watch a file move between entries. A fiber user's detour is also faster than an ADSL entry. |
| **`is_leaf`: no other friend of the entry is online and relays** | Chosen. It works in an idle network. The entry then counts as half of the user's uplink, or as nothing. The friend learns little, since such a relay offers it no query from elsewhere. |
| **Another entry receives four times the queries, for 3 s** | Chosen, for larger partitions. |

- A weak relay estimates the rate from one query in 16. A sender can choose IDs that are all in that sample, and would then draw every
  client to its weakest entry on a quiet night. So the status gives the sample's size, and only the sample counts against others.
- All 16 seeds of the partition test failed at first. A user who relays nothing got statuses only from the active entry, so the
  standby's rate was the zero of its first second. Such a user is now told when the rate has doubled or halved. The test had also
  demanded a switch of users whose entry was reachable through their own relay.
- After a burst, relays announced the falling rate only on the filter's 4 s timer, which can look like a partition for more than 3 s.
  They now check again 2 s after each announcement.

Seconds from the cut until the download moves, in the simulator, on 33 nodes. It cannot resolve less than 4.25.

| Cut | The user relays | The user does not |
| --- | --- | --- |
| The entry's only other link, in an idle network | at most 9.5 (11 seeds) | 6.25–8.75 (5) |
| One link further, at 40 searches a second | at most 10 (11 seeds) | 7.75–11 (5) |

On seven real processes, for a user who relays nothing and a relay killed two hops behind the entry, the download moved after 6.1 and 8.1 s in two runs.
With 12702c6 it had not moved after 40 s.

**The cost of switching.** The anonymity benchmark's `switches` experiment, on 10,000 nodes and one seed, grants a friend each entry
of the user that it also knows. One switch names 0.5% of the holdings, and a switch to every trusted friend 5.8%. With two entries the
first figure was the limit, so longer lists cost a factor of about ten, for nodes that serve files.

**What remains.** An entry can still win among entries of the same standing by claiming queries, while the true rate is below 100 a
second. Bounding that claim by the node's usual rate would disable the failover of every new node, and after every quiet period.

## Online shares and the partition notice

Each is one mean with a weight, exact at first and exponential over 72 running hours. The usual rate of queries is a geometric mean.
An arithmetic one would warn in a small network for hours after one large collection: 10 minutes at 400 a second and 30 idle ones
give 100, against 3.5.

On real nodes the notice at first never came. A relay did not announce a change of less than 3 queries a second, so a partition could
stay at 3 for ever, which is more than a tenth of a small network's rate. A fall to zero is now always announced, and the notice
came 4.7 s after the cut.
