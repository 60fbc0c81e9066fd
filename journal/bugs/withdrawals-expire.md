# What was left out was forgotten after 90 days, or by a restore

**Found by** a review of the known limits.

**Symptom.** A share that was added again after 90 days, or on a restored node, offered its excluded files.

**Cause.** Each decision expired, since it is evidence on a seized disk, and the backup had none.

**Fix.** Withdrawals, withheld contents and a removed share's options no longer expire. Deleting a download still erases its record. A
backup has the keyed marks of all decisions that withhold a file, with their key, and none that offers one.

**Relatives.** A restored withdrawal may have been undone after the backup. The custodian then withholds the file and keeps it, which
`withdrawal_from_an_old_backup_hides_a_deposited_file_and_does_not_delete_it` checks.

**Cost.** Whoever opens the data directory or a backup can test it against a file that they know, at any later time. A backup grows by about
200 bytes for each withdrawn file, so the limits of an import were raised.

**Test.** `restrictions::choices_outlast_their_share_for_good` in the store, and
`withdrawals::restored_node_offers_nothing_that_was_left_out`, in which the restored node offered all three files before.
`memo_stays_left_out_after_two_minutes_in_the_trash` is no longer ignored.
