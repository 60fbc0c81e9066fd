# The wipe kept a download that was in the trash during an upgrade

## Found by

An independent test of the fixes of downloads.

## Symptom

It stayed, with the false reason that it had changed.

## Cause

A tombstone of format version 1 has no content.

## Fix

A file with the tombstone's identity is hashed, and deleted if its content is restricted as a download. The identity alone was rejected: an
edit can keep it.

## Cost

Such a file is read twice.

## Test

`restrictions::tombstones::tests::version_1_tombstone_identifies_only_downloaded_content`. Before, the file had no expected content. The
tester's script, which runs fb2d487 for real, passes.
