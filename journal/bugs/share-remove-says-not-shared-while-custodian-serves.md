# `share remove` of a deleted path said "is not shared" while the custodian served it

**Found by** an independent test of the operator's tools.

**Symptom.** The command failed for a released file that had been deleted, and withheld nothing.

**Cause.** The library no longer knew the path, so the ledger was not told.

**Fix.** If the path is in a share and the deposit has missing files from there, they are withheld and the command succeeds.

**Cost.** None. A file that returns to that path is offered again.

**Test.** `deposit_commands::removal_of_a_deleted_path_withholds_its_deposited_file`, and the same for a directory.
Before, the command failed.
