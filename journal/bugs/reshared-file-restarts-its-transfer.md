# A recorded withdrawal deleted a file that was shared again

**Found by** an independent test of the fixes of deposits. A reading of the code found the second symptom.

**Symptom.** The file had been withdrawn while the custodian ran without its former disk. A restart during the new transfer deleted the
partial copy. If the disk was mounted while the node ran, and had no other files than the node knew, the next restart deleted the complete
copy.

**Cause.** The recorded deletion also matched a partial copy. Only a commit without the disk cleared it, and a mount was noticed only by a
new or a lost file.

**Fix.** The start of a transfer turns the deletion into a withholding. The custodian loads the deposit anew when its disk is mounted or
unmounted, which applies and erases the record.

**Cost.** None.

**Test.** In `deposit_faults`: `transfer_of_a_file_that_is_shared_again_survives_a_restart_on_a_replaced_disk` and
`withdrawal_before_a_late_mount_does_not_delete_the_file_after_it_is_shared_again`. `run_without_deposit_disk` now also covers an absent
mount point and a mount while the node runs.
