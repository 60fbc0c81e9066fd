# A mirror on a read-only disk offered a withdrawn file

**Found by:** an independent test of recent fixes.

**Symptom.** After `catalog remove`, a mirror whose writes fail still answered a search for the file.

**Cause.** A mirror read an edition and its shards only from stored copies, so it could not learn of the withdrawal.

**Fix.** Editions and shards are also buffered in memory until the disk has them. One that the disk refuses is read from there, and written when
the disk allows. The withdrawn copy is hidden in memory. Serving nothing was rejected: it would make
[only copies unavailable](read-only-disk-serves-no-copy.md) just when their disk is failing.

**Cost.** Memory for the metadata in transit, and up to 32 MiB on a failing disk. Such a disk cannot record the withdrawal, so after a restart
the file is offered until the edition has been fetched again.

**Test.** `read_only_mirror_hides_a_withdrawn_file_and_stores_the_edition_later` in `end_to_end/mirror_faults.rs`.
