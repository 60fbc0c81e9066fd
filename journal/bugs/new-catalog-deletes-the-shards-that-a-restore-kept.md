# A new catalog deletes the shards that the restore of a backup has kept

**Found by** an independent test of backups.

**Symptom.** The shards in `catalogs/` outlasted `backup import`, and the next `catalog create` deleted them. They may have been the only copies.

**Cause.** Each signature deleted every shard that no current edition lists, and a restored node has no edition.

**Fix.** The shards and index nodes that are loaded while the node has no catalog are recorded as orphaned. No signature deletes one until `catalog restore` has restored an edition that lists it.

**Cost.** An orphaned shard that no restored edition lists stays on the disk, and is offered to whoever knows its hash. The stored contents of listed collections are not kept, and the restore fetches them again.

**Test.** `catalog_restore::new_catalog_keeps_the_shards_that_have_outlasted_the_restore_of_a_backup`.
