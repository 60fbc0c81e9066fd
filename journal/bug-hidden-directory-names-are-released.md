# A waiting collection released hidden directory names (partly fixed)

**Found by** an independent test of the fixes of deposits.

**Symptom.** After `share add --no-directory-names`, the recordings lost their directories, but the collection that waited at the custodian
was released with them.

**Cause.** Only a withheld or renamed member withheld it.

**Fix.** So does a member whose path has a directory while its file is offered without one.

**Cost.** The user runs `collection create` again. [Another fix](bug-reshared-subdirectory-withholds-waiting-collection.md) was undone.

**Test.** `deposit_withdrawals::hiding_directory_names_withholds_a_waiting_collection_that_has_them`, also after a restore. Before, it was
never withheld.
`copy_at_the_root_of_another_share_withholds_no_collection` covers a regression of the first version, which an independent test found.
That test also showed that the names are still released with an inner share, an 8-bit name, or a copy in another share, since the ledger
infers them from one path. `known_issue_hidden_name_of_an_inner_share_is_released` shows the first. The library judges all three rightly,
and could tell the ledger; that was not tried.
