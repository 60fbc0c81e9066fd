# A download without capacity showed no reason for 25 s (partly fixed)

**Found by** [an independent check of fault histories](history-checker.md#an-independent-check-of-0dac84f).

**Symptom.** Downloads got no chunk for 16 s or more, with no break and no `stall`. It repeats on 0.2.1: seed 4 of `faults` had four such
gaps of 16 to 24 s without a fault of the downloader, all from one holder on 1.6 Mbit/s.

Fetch 5794 of seed 2 had such a gap although its file had 13 holders. In the simulator, two other fetches of that file got nothing for 21 and
25 s, and one ended at the timeout below, so its circuit passed keepalives. 30 fetches compete for that file, and a source lowers the weight
of each later one. That probably starves them at relays; the hop was not identified.

**Cause.** The circuits are intact. Keepalives have their own share of each link, while a chunk is dropped after 2 s in a queue. A circuit
that has lost its chunks asks for one every few seconds, and a queue remembers no loss, so it can lose several times in a row. A link
sheds circuits only when over 40% of its cells starve. Below that, only the downloader's timeout of 25 s said anything.

**Fix.** After 14 s with keepalives and no chunk, the download's `stall` is `congested`, until the next chunk.

**Failed attempt.** Breaking the circuit at 14 s. One of the 2,000 circuits of `rotation_breaks_no_circuit_and_restart_fails_no_download`
then broke by chance, and a break adds a pause of 4 to 12 s.

**What stays.** The gaps themselves, and the break's event still comes at 25 s, within the checker's 30. A history has no `stall`, so it
looks as before. Serving circuits in turn would need a relay to remember them.

**Cost.** None.

**Test.** `circuit_that_passes_only_keepalives_shows_as_congested_within_15_s_and_stays_open`.
