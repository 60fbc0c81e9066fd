# A restart after a read-only disk cost a mirror its catalog

**Found by:** an independent test of recent fixes.

**Symptom.** The link opened no edition, every copy was unlisted, and a withdrawn file was offered again.

**Cause.** The saved state named an edition and shards that [only memory had](read-only-mirror-offers-withdrawn-file.md).

**Fix.** Those are saved in the data directory before the state, which is not saved without them.

**Test.** `restarted_mirror_keeps_the_edition_that_its_disk_refused` in `tests/disk`.

**Cost.** The document `mirror-buffers`, with up to 32 MiB of content. The new edition is served only once the disk has taken it.
