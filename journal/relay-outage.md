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
