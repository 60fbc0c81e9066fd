# A source with a full uplink exceeded the bound on memory (ended in 0.3.0)

## Found by

An independent check of fault histories, in seed 4 of `faults` with 400 nodes.

## Symptom

A node that was a source and a relay at 88 Mbit/s used 53.2 MB, against a bound of 51.0. Sealed cells in its endpoint's queue were the
largest part, at 7.1 MB.

## Cause

A source seals each chunk when it is requested, and its endpoint could queue as much as a relay, 6 MiB.

## Fix

The endpoint's queues hold 3 MiB, and raise the delay mark from half of that. With 24 downloads from one source at 96 Mbit/s, its peak of
anonymous memory fell from 14.9 to 12.7 MB, in one run each.

Sealing late was not built: the waiting chunks would move to the reader's buffer, and save about as much.

That did not suffice. At 8441465, the node used 56.4, 55.0 and 56.7 MB in three runs of seed 4, all of which also violated
`PunctualHarness` on a busy machine. 20 MB were pages of the `release` binary, which has grown. Of 24 MB of heap, heaptrack attributed 8.1
to received cells, 3.7 to sealed ones, 2.1 to the duplicate filter, 1.4 to the emulated line and 1.3 to the reader.

So a relay now queues at most 3 MiB of data, or 0.25 s of its uplink up to 6 MiB. One run then had no violation, with 50.6 MB of the
permitted 51.0. That margin is smaller than the differences between runs. The next run, at a104ca3, had 54.1 MB, so the bug is not closed.

0.2.1 had 52.0 MB: 21.7 of the `release` binary, and 30.3 anonymous. By heaptrack no part dominates any more: 4.0 MB of received cells, 3.1
of sealed ones, 3.1 of search results, 2.1 for the filter, 1.9 for the reader, and 1.5 for the emulated line. The `dist` build, which users
install, has 4 MB less of code, and used 47.7 MB with the same anonymous memory, in a run without any violation. Two runs of that build
before it fell 20 and 38 s behind on a full machine. They kept the bound, and violated five and four other rules.

After [later changes](../memory-at-peak.md), the node of seed 4 used 45.9 MB in a `dist` build.

## Cost

Those runs delivered 81.5 and 80.2 Mbit/s. A source begins to drop cells from about 190 circuits with data in its queue, and not from 380.
With the relay's limit, the median fetch of seed 4 had 8.57 Mbit/s against 8.56, and the 95th percentile 21.8 against 23.9, in one run each.

## Test

`source_with_a_full_uplink_seals_at_most_3_mib_ahead`, which measured 6.3 MB before, and `relay_on_100_mbit_queues_at_most_3_mib_of_data`.
