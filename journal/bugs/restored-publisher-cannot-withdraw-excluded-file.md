# A restored publisher could not withdraw an excluded file

**Found by** an independent test of backups and restores.

**Symptom.** A waiting file that was left out of the new share was released.

**Cause.** As [for a lost ledger](lost-ledger-forgets-pending-withdrawal.md), the adopted record had no origin.

**Fix.** It is compared with the withdrawn content, and hidden.

**Cost.** None.

**Test.** `deposit_withdrawals::restored_publisher_takes_back_an_excluded_file_and_the_edition_that_names_it`. Before, all three files stayed
released.
