# A full disk stranded a download from the own mirror

**Found by** an independent check of recorded requests in a mesh under faults.

**Symptom.** The download showed `not_found`, also after space was freed.

**Cause.** The error of the import was discarded, and the import was never repeated.

**Fix.** The download stalls with `disk_full`, and imports again every 10 s.

**Cost.** None.

**Test.** `import_from_a_deposit_waits_for_space` in tests/disk.
