# The collection format

## Problem

One link should fetch a series, and a volunteer should be able to tell the archive's edition from a forgery with the same name. The
file comes from a stranger, and making one links its files to each other.

## Encoding

| Option | Verdict |
| --- | --- |
| JSON or M3U | Readable, but a million entries must be parsed before they are counted, and a signature needs a canonical form. Not built. |
| A fixed binary layout with the count first | Chosen. A count above 10,000 is refused after 21 bytes, and the signature covers the bytes as they are. |

A collection has no time and no nonce, and Ed25519 is deterministic. Creating it again from the same files gives the same link, and
says nothing about when its maker was online. The price is that two editions cannot be ordered, so a relay can replay an old one.
Signed collections therefore gained a serial later: see [editions](editions.md).

## Verifying a result before it is fetched

| Option | Verdict |
| --- | --- |
| Put only the key in the hit | A forger copies it. |
| Fetch every collection that a search finds | Opens circuits that the user did not ask for, and a forger chooses how many. |
| A new field in the hit | Every relay-visible hit has one length, so the bytes would come from the texts of all files. |
| A second signature in the album tag | Chosen: 144 of a hit's 480 bytes of text, only in a collection's hit. Mirrors keep it without knowing of it. |

That signature covers the hash, the name and the totals. With the hash alone, a forger could show the archive's mark beside another
title. The searcher drops the hit's other texts for the same reason. A title has at most 160 bytes, so that no text is cut.

## When a member changes

| Option | Verdict |
| --- | --- |
| Keep offering it | It would go on publishing the name and the hash of a file that the user has withdrawn. |
| Rebuild and sign it automatically | The key would sign whatever lands in the directory, damage included, and the link would change unseen. |
| Stop offering it, and say so | Shipped in 12702c6. Renaming one of 300 episodes ended the link of all. |
| Stop only if the user has withdrawn a file; otherwise keep offering it, and say that it is incomplete | Chosen. The name of a renamed or deleted file stays public until the next `collection create`. |

Whether all members are offered is computed when a query matches, and cached under the catalog's revision, so a withdrawal takes
effect with no scan in between. An absent disk only suspends the collection. A withdrawal also erases its
list of names from the data directory.

The collection lives in the data directory, not beside the recordings: a share may be read-only, and there the passphrase covers it.
