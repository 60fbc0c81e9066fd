# Editions and stable links

## Problem

A daily programme could not be published. A collection's only link was its hash, so each episode killed the link that listeners had.
Nothing ordered two versions either: a retracted episode stayed verified, and any holder of an old list could replay it.

## Finding the newest edition

| Option | Verdict |
| --- | --- |
| A new query scope, and a table of links in each holder | Library, mirror and deposit would each need that table. Not built. |
| Search for the title, and filter by key | A common title draws every holder of that word, and a forger can bury the original. |
| Search for the key alone | One flood instead of two, but a curator with 200 titles draws 200 hits from each holder. |
| Two numbers, hashed from key and title, in a tag of the announcement | Chosen. The protocol is unchanged, and whoever stores a file with its description serves the link. |

Redirects and revocations apply to a key, not to a title, since a thief can sign new titles. They have words of their own, which costs
a second flood. All of a statement fits into its hit (198 of 255 bytes in the album tag), so none is fetched.

The first idea was to end with the search's own round, 1.5 s after the last hit and at least 3.5 s after the query. But a neighbour
that replays an old edition at once then ends the wait before a distant holder answers: with half of the nodes offline, the 95th
percentile is 5.5 s. So a round takes a fixed 8 s. That is the price of every `get` and `collection show` of a stable link. The page
shows a followed link's stored edition meanwhile.

If the target of a redirect has no edition yet, falling back to the old key's looked friendlier. It would let a member that withholds
one hit and replays another roll a mirror back by a year, so such a link resolves to nothing.

## The serial

It must grow after a restore from any backup, and it is public for ever.

| Option | Verdict |
| --- | --- |
| A counter | Loses after a restore. |
| A counter, and a search for the own link before signing | Takes 8 s each night, fails while the holders are offline, and a flood for the link just before each edition points at the publisher. |
| The time | Always wins, but each edition records when its publisher was online, which friends know too. That undoes a custodian's fixed release time. |
| The day, and a counter within it | Hides the time, but a restore loses until midnight. |
| The same, and the exact time once after the key has moved | Chosen. |

A move is detected by the creation time of the identity's file, which a restored backup and a copied directory both change. A disk
image keeps it, and then loses until midnight, or until the node opens its own link and learns the greater serial. The same lookup
repairs a serial that a clock in the future has signed. A seized key can sign the greatest serial, so its recovery is a redirect.

The redirect to a working key was at first stored only beside the collections, which a backup lacks. A restored publisher then signed
winning editions that its old link could not find. The redirects now live with the key, in backups and key files too.

## Retraction and order

An edition could list what it retracts. It would then publish the hash of a file that its publisher regrets, for ever. Instead, the
listener's node compares the editions that it has.

"Newest first" by reversed names fails for episodes that are named after their guests. Appending new files to the list fails for a
chapter that is added late, since the list is also the playing order. So each file has a generation, 4 bytes that show no date.

## The key's checksum

A key had 64 digits and no check, so a mistyped one was accepted and verified nothing.

| Option | Verdict |
| --- | --- |
| Check that it is a point of the prime-order subgroup | Needs no new text, but accepts 1 of 16 mistakes. Kept for old keys. |
| Append a checksum to every key | Built first. The upgrade test failed, rightly: a listener who compares a key with the text that they were given saw another, and stored downloads no longer matched their publisher. |
| Append it only to keys whose digest starts with 12 zero bits, and draw new keys until it does | Chosen. The text remains a function of the key. One old key in 4,096 gains a checksum too. |

## Following

Polls go through the entry like any search, but every node sees which link is polled if it knows the link. Polling all links at
start-up would show when a follower of a rare link comes online, and which links belong together. Each link that is due is polled
with a probability of 1/30 a minute instead. What a friend learns from many polls of a rare link has not been measured.

A link that is only opened is fetched into memory and stored nowhere. So a node that does not follow it has no protection against
a rollback, if every holder of the newest edition is offline or withheld.

## Measurements

Three real nodes on loopback, a debug build on a busy machine, one run each.

| | 1,000 episodes | 10,000 episodes |
| --- | --- | --- |
| `collection create --sign` after copying one episode, in a share of 11,000 files | 0.32 s, with drawing the key | 0.20 s |
| `collection show` of the stable link, two hops away | 8.2 s | 8.4 s |

`follow refresh` of 40 links found all of them in 8.8 s. Before that, the node had polled 4 of them by itself within 150 s.
