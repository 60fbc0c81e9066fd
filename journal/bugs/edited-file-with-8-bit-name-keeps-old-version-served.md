# The old version stayed served if its path was not UTF-8

**Found by** an independent test of deposits and mirrors.

**Symptom.** A stranger fetched the uncut version of a file with a Windows-1251 name.

**Cause.** The ledger stored the path lossily, and so never found it in the index.

**Fix.** It stores the path's bytes. A collection's directory is always Unicode.

**Cost.** A new kind of origin in the ledger.

**Test.** `deposit_withdrawals::each_kind_of_edit_hides_the_old_version_which_can_be_recovered_or_withdrawn`. Before, a search found this file.
