# A waiting collection released hidden directory names

**Found by** an independent test of the fixes of deposits.

**Symptom.** After `share add --no-directory-names`, the recordings lost their directories, but the collection that waited at the custodian
was released with them.

**Cause.** Only a withheld or renamed member withheld it.

**Fix.** So does a member whose path has a directory while its file is offered without one.

**Cost.** The user runs `collection create` again. [Another fix](bug-reshared-subdirectory-withholds-waiting-collection.md) was undone.

**Test.** `deposit_withdrawals::hiding_directory_names_withholds_a_waiting_collection_that_has_them`, also after a restore. Before, it was
never withheld.
