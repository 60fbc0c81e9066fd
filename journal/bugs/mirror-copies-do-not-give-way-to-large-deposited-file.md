# A mirror's copies did not give way to a large deposited file

**Found by:** an independent test of deposits and mirrors. A file of 820 MB was refused for good on a disk that the mirror had filled.

**Cause.** A start needs the whole file and 256 MiB, and the mirror frees only 1 GiB.

**Fix.** A refused start makes the mirror leave that much free for 5 minutes, unless all of its copies would be too few.

Cost: the file starts at the next retry, after 30 s.

**Tests.** `mirror_gives_way_to_a_large_deposited_file` in `tests/disk/cases/custodian.sh`, which timed out on fb2d487.
