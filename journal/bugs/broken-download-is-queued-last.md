# After a break, a download waited behind every queued one

**Found by** an independent test of routes and transfers.

**Symptom.** A download from a fast holder ran beside 300 from a slow one. After its holder had restarted, it was `queued` for 252 s.

**Cause.** A queued download took the slot of the broken circuit. [Turns](slow-holder-blocks-fast-download.md) go first to downloads
that have had none, one each second.

**Fix.** A download whose circuit fails after a chunk, or is closed with its entry, has a turn for 2 minutes. The newest download that is
not fast then gives way as usual. `Congested` and `SourceBusy` grant no turn, since more circuits would add to that load. After a longer
outage, a download waits for its turn like the others.

**Cost.** After a relay's restart, a node with queued downloads has up to twice its circuits for about 8 s.

**Test.** In the simulator's `queues.rs`: `download_beside_queued_ones_resumes_after_a_restart_of_its_holder_or_relay`. Before, no chunk
arrived within 20 s. On one of ten seeds (4), the download is refused as `congested` after the relay's restart, and resumes after 24 s.
