# A slow disk nearly stopped all uploads

## Found by

An independent test of routes and transfers.

## Symptom

With reads of one shared file delayed by 100 ms, 94 chunks arrived in 68 s. At 1 s, 5 arrived, and none of another, undelayed file. The
reasons were `congested` and `source_busy`.

## Cause

One thread read all announced chunks in order, also long after their requests had been dropped, and the library's cache of open files was
locked during each read. A request was dropped after 2 s even while its chunk was being read.

## Fix

Files take turns on four threads. Within a file, the chunks that a circuit waits for come first, and a prefetch that is 1 s old is skipped.
The cache is not locked while a file is opened or read. A circuit keeps the one request that is being read. The same runs now bring 457 and
42 chunks, and the other file completes at full speed. The false `source_busy` is in `bug-source-busy-is-reported-at-one-end.md`.

More than four files that hang at once still block the others.

## Cost

Up to three more threads while several files are served, and one job for each chunk.

## Test

`slow_file_blocks_no_other_file`, `slow_file_is_read_only_where_a_circuit_waits` and `source_with_a_slow_disk_delivers_what_it_reads`. Each
fails on the old code.
