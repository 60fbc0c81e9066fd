# What limits a fetch, and the rooflines

## Method

Figures are simulated, on the [benchmark's](realistic-benchmark.md) scenario files, as median / slowest 5% in Mbit/s. One run takes 8 to 15
minutes of a core, on a machine that had little to spare, so there are few seeds. Three things made runs cheaper or more telling:

- A throwaway build replaced X25519, which is 40% of the time, and logged each circuit's wait at each node.
- A *quiet* scenario has only the fetches, and 0.2 Mbit/s less of each uplink in place of the searches. It served for tuning, and is no benchmark.
- A seed of slow lines measures 32 fetches. So comparisons add the 120 of the warm-up, and *paired* is the mean logarithm of each fetch's ratio.

## Rooflines

A fluid model gives every fetch its max-min share of the lines at both ends: the holders' uplinks, their entries', the user's entry and the
user's downlink. It has 86% goodput and 2 s of start-up, no searches, and no limit between the entries. So no routing or transfer can exceed it.

| Preset; seeds | Target | The fastest entry, as built | All of a node's entries | No entries |
| --- | --- | --- | --- | --- |
| `bench-slow-lines`; 5 | 1.1 / 0.2 | 3.49 / 0.43 | 5.46 / 0.43 | 6.50 / 0.43 |
| `bench-evening`; 3 | 5 / 1 | 10.8 / 1.12 | 12.7 / 1.25 | 19.8 / 1.37 |
| `bench-copies`; 3 | 12 / 3 | 23.1 / 5.96 | 27.0 / 6.63 | 27.8 / 6.63 |
| `bench-news`, the crowd; 3 | slowest 5%: 0.25 | 0.38 / 0.31 | the same | the same |

**No choice of entries helps the slowest 5% much.** They wait for one weak holder that several users want.

## The simulator against real processes

The simulator started a cell on every link and gave each link an equal share of the uplink. A real node finishes a cell before it pulls the
next, so the scheduler's weights decide. A holder's uploads all use one link, so the simulator gave them too little, and every hop took longer.
It now sends one cell at a time. On quiet scenarios that adds 5 to 6% paired, and a quarter to the slowest tenth. **That is no gain of the product.**
