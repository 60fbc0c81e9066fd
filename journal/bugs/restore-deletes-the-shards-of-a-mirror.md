# A restore deleted a mirror's copies of the catalog's shards

**Found by** an independent test of the restore.

**Symptom.** After a restore from the page with its default options, a mirror kept its recordings and lost the shards, of which it may have been the last holder.

**Cause.** Without consent to the backup's mirror, the restore also dropped the link that this computer followed. A mirror without a catalog deletes every shard.

**Fix.** Only the backup's link is dropped. That of a readable state stays, as its quota does.

A state that cannot be decrypted gives no link, and that mirror still deleted the nodes of the catalog's index. So a mirror now deletes a node only after it has read an edition that lacks it, or after a revocation.

**Cost.** A mirror that follows no catalog keeps and offers the nodes of the last one, as it does its shards.

**Tests.** `backup::replacement::restore_keeps_the_catalog_that_the_mirror_still_follows` and `restore_over_a_forgotten_passphrase_deletes_no_copy_of_a_mirror`.
