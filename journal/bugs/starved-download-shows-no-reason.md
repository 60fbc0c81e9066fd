# A download without capacity showed no reason for 25 s

**Found by** [an independent check of fault histories](../history-checker.md#an-independent-check-of-0dac84f).

**Symptom.** Downloads got no chunk for 16 s or more, with no break and no `stall`. It repeats on 0.2.1: seed 4 of `faults` had four such
gaps of 16 to 24 s without a fault of the downloader, all from one holder on 1.6 Mbit/s.

Fetch 5794 of seed 2 had such a gap although its file had 13 holders. In the simulator, two other fetches of that file got nothing for 21 and
25 s, and one ended at the timeout below, so its circuit passed keepalives. 30 fetches compete for that file, and a source lowers the weight
of each later one. That probably starves them at relays; the hop was not identified.

**Cause.** The circuits are intact. Keepalives have their own share of each link, while a chunk is dropped after 2 s in a queue. A circuit
that has lost its chunks asks for one every few seconds, and a queue remembers no loss, so it can lose several times in a row. A link
sheds circuits only when over 40% of its cells starve. Below that, only the downloader's timeout of 25 s said anything.

**Fix.** A circuit that passes keepalives and no chunk for 12 s breaks as `congested`, and sends its `Close` at once. From 5 s on, it
requests one chunk a second beyond its window: the last one while the size is unproved.

The second half keeps a healthy circuit from breaking by chance. In `busy-relay`, 15% of the cells are dropped, and a circuit's timeouts
allow only three attempts in 12 s.

| Option | Breaks among 2,000 circuits in 100 s of `busy-relay`, simulated |
| --- | --- |
| The status says `congested` after 14 s, and the break follows at 25 s | None, but the event was 10 s later than promised. It also needed a rule to [carry the time over](download-stalls-on-congested-routes.md) to the next circuit, which is deleted. |
| A break after 12 s | 8, on one seed |
| The same, with a request for a further chunk each second | 1 and 0, on two seeds. That circuit had lost only the last chunk, without which no other counts. |
| **The same, asking for the last chunk while the size is unproved** | None on three seeds |

**Cost.** A download that gets less than one chunk in 12 s, which is 11 kbit/s, now pauses for its retry. A starved circuit sends up to
seven more chunks into a full queue.

**What a liar gains.** Nothing: a source or a relay could always end a circuit as `congested`, and a downloader could always request more.

**Test.** `circuit_that_passes_only_keepalives_breaks_at_both_ends_within_15_s`.
