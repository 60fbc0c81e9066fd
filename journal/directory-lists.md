# One hit for a directory, and its list on request

## Problem

A series of 300 took 10 to 14 s, several floods and 300 hits. With hits of 512 bytes, many tagged episodes would each have needed a
[request for its description](whole-descriptions.md) too. A prototype with one reply for a whole library needed 3 to 4 s, and had no pages.

## Decision

**Lists replace pages for a directory, and pages remain for the rest.** A reply may link only files that a visible directory already links. So a
share's root has no list, and a holder with matches in hundreds of directories still needs rounds. Neither design could be deleted whole. What is gone
is paging through a directory's files: a list is one item of a sample or a page, and the rules for a finished list apply to it unchanged.
d3ada583 is the last commit with pages alone.

## Results

Simulated. The presets have no directories, so there the two designs send the same hits. For the comparison, each series and each programme was put into a
directory. **That is another workload, and no gain on the benchmark.**

| Last of 300 episodes, s: `series --nodes 200 --duration-s 90` | 1 holder | 9 holders | 50 holders |
| --- | --- | --- | --- |
| Pages: the preset as it is, seed 2 | 9.0–10.5 | 14.6–16.5 | 3.4–10.7 |
| Lists of 9 or more files, seed 2 (c0384b00) | 2.4–2.9 | 3.0–3.5 | 9.4–10.5 |
| **Lists of 5 or more,** seed 2 | 2.3–3.2 | 3.0–4.2 | 4.0–4.2 |
| The same, seed 3 | 2.7–3.8 | 3.4–4.9 | 4.4–5.4 |
| The same, seed 4 | 1.6–2.1 | 2.5–3.3 | 3.9–4.3 |

| Seed 1 with directories, all fetches, Mbit/s | Slow lines | Breaks | Evening | Breaks | Hits; lists, Mbit/s a node in the evening |
| --- | --- | --- | --- | --- | --- |
| Pages alone | 0.95 / 0.163 | 6 | 3.57 / 0.074 | 11 | 0.250; 0 |
| Up to 64 lists for any search (4beb48c0) | 0.88 / 0.119 | 4 | 3.66 / 0.052 | 49 | 0.228; 0.041 |
| **No further list after 48 other files, in a busy network** | 1.02 / 0.172 | 0 | 4.38 / 0.077 | 2 | 0.226; 0.020 |

The last row also has later changes of the transfer, so only its traffic can be compared: the lists cost what they save in hits. Recall is 100% in all.
Lists do not help [the weak holder](search-capacity.md), whose matches are unrelated files.

## The miss

A series in a share's root, as in the preset, stays at 9 to 16 s against a target of 5. It needs a sample of 3.5 s, a flood of 1.3 s and
a spread of 2 s, and 5.5 s more for each further round. Nine holders always need two pages, since their hits do not say whether each has 33 episodes or all 300.
The bound is two floods and 300 hits through a slow relay, about 5 s. Ending the sample earlier would save about 1 s, and was not built.

## Wrong guesses

- An allowance of 64 lists seemed small. But a broad search then fetched about 24, and their cells made slow relays shed circuits.
- A list reply alone looked sufficient for a finished list. A second holder's lost reply would then hide a season, where its lost *more* cost nothing.
  So a list of over 8 files is followed by one check, also in a busy network.
- The allowance first reserved all the files that a pending list claimed. One forged list then held up a search for 16 s.
- A list's files were reported at once. At an estimated 0.2 ms each, 1,000 would stall the event loop, so they come in slices of 64.

## What a liar can do

| Who | Effect |
| --- | --- |
| Any member | Lists a visible directory by a word of its name, and learns that its files have one holder. It can tell whether that holder has more than 7 other matches, as it could with 8 before. |
| A forger names lists and never sends them | Each four delay a true list by 4 s. After 64 the search is *incomplete*, and each continuation takes 64 more, in a random order. |
| A forger copies a true list's ID, so that the true hit is dropped as a duplicate | The search is *incomplete*. A continuation floods for that list again. |
| A member requests lists without end | It takes a fifth of the holder's uplink and 5% of a core, and others' lists fail as *incomplete*. |

The anonymity benchmark has no directories and no guesser for list requests, so it does not measure these.
