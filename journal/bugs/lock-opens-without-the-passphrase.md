# A locked node opened once its passphrase files were moved away

## Found by

An independent test of the fixes to the operator's tools.

## Symptom

Somebody at the computer moved `passphrase.vesna` and its marker, and unlocked the running node without a passphrase. Another node's file,
with that one's passphrase, did the same.

## Cause

Locking and unlocking asked the disk whether there is a passphrase, and whether it is right.

## Fix

`PassphraseVerifier` compares the unsealed key with a digest of the one that the node runs with.

## Cost

None.

## Test

`operator::lock_does_not_open_with_other_passphrase_files`. Before: "it opened without the files".
