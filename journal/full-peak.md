# The full peak on real processes

## The question

One machine with 32 cores holds about 300 nodes of the peak with copies. Their routes have 4 to 5 hops, and the 40,000-node network's about 9, so
small runs say nothing about the relays in the middle. The simulator has no CPU, kernel or disk, and has disagreed with real processes before.

**With 40,000 real nodes, 400 searches a second and 8,000 running downloads, where does the time of a fetch go, and what limits the slowest ones?**

A rehearsal of 2,000 nodes on 13 machines with 8 cores comes first. It has the full run's 157 nodes on each machine, and shows whether the cores, the
memory and the set-up time suffice, including what the network between machines costs.

The first rehearsal showed that they do not: see [time dilation](time-dilation.md). A second one, of the same network on 7 machines, sizes the dilated run.
It had a level count of running fetches at 70% CPU. So the full run has 128 machines, each with 313 nodes, and a dilation of 6.
