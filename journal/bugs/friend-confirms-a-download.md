# A friend can confirm that a node downloads a file (open)

**Found by** a model that checked the threat model. Every test of a line had a publisher as its target, and the listener in `bench/pings.py` had already finished its download.

**Symptom.** A source sends a download in bursts, while a friend of the user reads the round trip to that user. That needs no knowledge of the entry, and takes two minutes.
The friend can be the source itself, of any recording that it has a copy of. The design had allowed this only for a node that serves files.

| Run | Downloaders flagged | Controls |
| --- | --- | --- |
| `bench/pings.py TESTNET 7 downloader`, twice, on ed617076: ADSL, and a source on fiber with the same entry | 5 and 7 of 7, at rises of 3 to 24 ms | 1 of 7 idle listeners |
| The same with `download_limit_kbit = 3000` on the line of 10,000 | 1 and 3 of 7, at -5 to 4 ms | |
| `vesna-sim anonymity --experiment downloader-pings --nodes 600`, seeds 1 to 3: a random source on fiber, users without fiber | 6 of 17, 2 of 18, 5 of 15 | 1 of 56 |
| The same, users on fiber | 0 of 40 | 1 of 34 |

On real processes the source changes its own upload limit between none and 500 kbit/s, and the download has 100 MB. A shorter recording needs shorter bursts, which were not tried. In the simulator,
the download is started and stopped instead, and a distant source's route often has another bottleneck. The machine was overloaded during the real runs, which adds noise.

**Cause.** The download and the friend's packets share the queue of the user's downlink, which is in the provider's equipment.

| Option | Result |
| --- | --- |
| Never fill the downlink | With 30% of the line, 4 of 14 are still flagged, and every such download is three times slower. A ping still waits for the packet on the wire, which is how the publishers' pings flag an ideal pacer. |
| Pad the downlink during a download | Not built. The entry would send at the line's rate whatever the source does, and every other client of it would pay for that. |
| Let the entry fetch the file first | Not built. It is a deposit in reverse, but the entry would hold its client's files, and playback would wait. |
| Delay the answers to friends by a constant round trip | Not built. The link's acknowledgements, and any packet that the router answers, show the same queue. |

**Fix.** None. The manual and the page say it.

**Test.** `known_issue_friend_confirms_that_a_node_downloads_a_file`, in which 4 of 7 downloaders without fiber are flagged, and none of 6 controls.
