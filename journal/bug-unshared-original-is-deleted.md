# An unshared original that had replaced a download was deleted (partly fixed)

## Found by

An independent test of the fixes of downloads.

## Symptom

The user moved an original that no share had over its downloaded copy. Delete or the wipe deleted it.

## Cause

The node had never seen the original, so the content alone permitted the deletion.

## Fix

A record and its tombstone keep the modification time of the saved file. A restored copy has that time, up to rounding and time zones, or a
later one. Another file with an earlier time has an unknown origin: Delete refuses it, and the wipe names it and fails.

An original with a later time is still deleted. No metadata tells it from a download that was restored by a plain copy, and keeping those
would make the wipe leave every download after such a restore.

## Cost

Changed variants in restrictions.vesna. A tombstone has the time of its download for 90 days. A download that was both copied and backdated
must be deleted by hand or with `--force`.

## Test

`download_origin::unshared_original_that_has_replaced_a_download_is_named_and_kept`, with
`download_that_was_backdated_or_restored_from_a_copy_is_wiped` as its control.
`known_issue_newer_unshared_original_that_has_replaced_a_download_is_deleted` shows what remains.
