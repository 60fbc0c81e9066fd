# A restore deleted a mirror's copies of the catalog's shards

**Found by** an independent test of the restore.

**Symptom.** After a restore from the page with its default options, a mirror kept its recordings and lost the shards, of which it may have been the last holder.

**Cause.** Without consent to the backup's mirror, the restore also dropped the link that this computer followed. A mirror without a catalog deletes every shard.

**Fix.** Only the backup's link is dropped. That of a readable state stays, as its quota does.

**Open.** A state that cannot be decrypted gives no link. Its shards are still deleted, unless the user resumes the mirror of a backup with that link.

**Test.** `backup::replacement::restore_keeps_the_catalog_that_the_mirror_still_follows`.
