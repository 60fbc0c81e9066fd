# A source with a full uplink exceeded the bound on memory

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

That is about the excess of seed 4, which has not been run again. So the bug is reduced, and not shown to be gone. Sealing late was not
built: the waiting chunks would move to the reader's buffer, and save about as much.

## Cost

Those runs delivered 81.5 and 80.2 Mbit/s. A source begins to drop cells from about 190 circuits with data in its queue, and not from 380.

## Test

`source_with_a_full_uplink_seals_at_most_3_mib_ahead`, which measured 6.3 MB before.
