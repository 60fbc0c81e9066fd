# Losing the busiest relays at the full peak

## The question

The brief names a failure that appears only at scale: a busy relay goes down, and thousands of downloads fail at once. One machine holds about 300 nodes
of the peak, where a route has 4 to 5 hops and a lost relay breaks a few dozen circuits. In a network of 40,000, a route has about 9. The searches for new
routes also cross the whole network, so their number grows with its size, while each relay's capacity for them does not. The simulator has no link layer,
and cannot restart 1,200 processes. The [first run of this size](full-peak.md) had no fault and only 7,500 downloads, and broke the bound on memory.

**With 40,000 real nodes and 8,000 running downloads, what happens to the slowest fetches when the busiest 3% of the relays are killed at once, and when they
return? Does the bound on memory hold now?**

The first run used 35% of 1,024 cores with its clocks slowed six times, so the same machines should carry a dilation of 4. A rehearsal on 7 machines
checks that, and the memory of a run that is twice as long.

## The rehearsal

2,040 nodes of ed61707 ran on 7 machines at a dilation of 4, with `--fetch-load 1.3`, for 200 s. Each machine used at most 12.6 of its 32 GB.

**Its first 80 s are invalid.** The run began 70 s after the launch, when a third of the nodes were still hashing their shares, about 500 GB of sparse files on each machine. Six of the
seven machines were at 100% CPU. In that time recall was as low as 79%, 42 fetches found nothing, and 51 breaks had no fault, so the checker reported `Recall`, `NoFailure` and `ValidRoutes`.
We first took that for too low a dilation, but the CPU fell when the hashing ended. After the kill of 62 relays at 100 s, none of the 602 downloads that kept both ends failed, and the longest gap was 13 s.

So the full run starts 330 s after the launch, has a dilation of 5, and lasts 170 s.
