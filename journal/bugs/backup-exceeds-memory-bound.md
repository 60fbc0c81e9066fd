# A large deposit and its backup exceeded the memory bound

**Found by** an independent test of the operator's tools.

**Symptom.** A publisher with 45,000 deposited files took 138 MB after a restart, 558 MB while the page saved a backup, and 228 MB afterwards. The bound is 89 MB, and 64 MiB more while a passphrase is checked.

**Causes.** The heap's peak was 331 MB: 220 for the response in hexadecimal, 37 for the ciphertext, and 45 for the manifest. Earlier in the request, the rows, their JSON and the opened copy were in memory too.
A start collected all records before it indexed them, and a save encoded and sealed all changed ones at once.

**Fix.**

- A backup has frames of 64 KiB, each under its own seal. The manifest and the exclusions go from the scan of the database into the frames, row by row. The check decrypts and parses every frame, and keeps no row.
- The frames wait in a nameless file under a key that exists only in memory, and the response streams from there. Streaming from the scan would let a slow client hold the database's read lock, and so delay a
  withdrawal. If the disk has no space, they wait in memory, since that is when a backup is needed.
- An entry has its texts in one allocation. Its sealed location, 284 bytes here, is sealed again on demand from a template of its directory. That takes the manifest from 990 to 630 bytes a file.
- Records are loaded one at a time, and saved in batches within one transaction.

**Not fixed.** The library and the manifest together still take more than 750 bytes a file, so the bound ends at about 45,000 deposited files. Reading entries from the database on demand would end that. It
was not built, because hiding a file needs its entry, and must work while the disk is damaged. A restore still holds all rows.

**Cost.** A backup has version 4, which earlier programs refuse. Older ones are read. Comparing or encoding an entry costs one more encryption of its location.

**Tests.** `backup_of_a_large_deposit_takes_only_the_memory_of_its_passphrase`, those of `backup_file.rs`, `spool.rs` and `location.rs`, and `known_issue_large_deposit_exceeds_the_memory_bound`.
