# An original that had replaced its duplicate was deleted

## Found by

An independent test of the fixes of downloads.

## Symptom

The user moved a shared file over its downloaded copy, and the wipe deleted the only copy.

## Cause

The content alone permitted a deletion, and both files have it.

## Fix

A download of content that the user shares records its identity, also in its tombstone. Any other file there has an unknown origin: Delete
refuses it, and the wipe names it and fails. Requiring the identity of every download was rejected: the wipe would leave all downloads after
a restore or a remount of exFAT. For an original that the node has never indexed, see bug-unshared-original-is-deleted.md.

## Cost

A duplicate that was touched or restored must be deleted by hand or with `--force`. New variants in restrictions.vesna.

## Test

`download_origin::original_that_has_replaced_its_duplicate_is_named_and_kept`. Before, Delete succeeded.
