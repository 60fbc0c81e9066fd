# A damaged lock file, or a lost identity file, let `init` delete everything

## Found by

An independent test of the operator's tools. Reading the other callers of `delete_state` showed the second case.

## Symptom

With any bytes in `vesna.lock`, `run` said that there is no identity, and the `init` that it advised deleted the identity, the friends and
the publishing key. `init` and `backup import` also deleted all documents and deposits of a directory whose `identity.vesna` and marker were
gone.

## Cause

Any length above 0 counted as a wipe's mark, and `DataDirectory::create` took every directory without an identity for the remains of an
interrupted wipe or creation.

## Fix

Only one zero byte, which is what a wipe has always written, is the mark. A creation now has a mark too, `identity.pending.vesna`. `create`
deletes only under one of the two, and otherwise refuses with `data_without_identity`.

Trusting an intact header of `identity.vesna` over the mark was rejected: a wipe that is interrupted after its first file would then open
half destroyed. On Windows, other processes cannot read a locked file, so there the length of one byte decides for them; `create` checks
again under the lock.

## Cost

A directory in which an earlier release was interrupted during `init` needs `vesna wipe` first.

## Test

`operator::damaged_lock_file_is_no_wipe` and `operator::new_identity_does_not_replace_data_that_has_lost_its_identity`. On fb2d487, `init`
succeeds in both.
