# A copy below the mount point of `deposits/` outlived its withdrawal

**Found by** an independent test of the fixes of deposits.

**Symptom.** A custodian started without its disk, and was refilled. With the disk back, a file was withdrawn. At the next start without the
disk, strangers found it. If that start came after 30 days, the directory also counted as the real disk, which then got no withdrawals.

**Cause.** The mount covers the copies, and changes were recorded only for the disk, never for the directory below it.

**Fix.** `deposit/covered.rs` records them until that directory is in use again. A deleted file leaves its serial and one byte of a keyed
hash, which do not identify it. A withheld or renamed one is withheld there. So is one whose serial is unknown, by two bytes. Rejected:
whole hashes are a lasting record of what was deleted, and deleting all such copies may destroy the only ones.

The deposit model, with seed 61, found that the publisher then kept a renamed and missing file withheld on both disks. It now sends the
new name instead.

**Cost.** A new document, `deposit-substitutes`, which grows by a few bytes for each withdrawal. Copies that 51b5636 left below a mount are
unknown until a file is sent there again.

**Test.** In `deposit_faults`: `copy_below_the_mount_point_gets_its_withdrawal`,
`copies_below_the_mount_point_get_edits_and_renames_and_the_others_stay` and
`disk_gets_the_withdrawals_from_a_second_absence_after_a_month`.
