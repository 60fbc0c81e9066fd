# A waiting collection released hidden directory names

**Found by** independent tests of the fixes of deposits.

**Symptom.** After `share add --no-directory-names`, the recordings lost their directories, but the collection that waited at the custodian
was released with them. With an 8-bit name, a copy in another share or a lost ledger, it also released the former name of a renamed file.

**Cause.** At first, only a withheld or renamed member withheld it. The first fix had the ledger infer hidden names, like renames, from the
one path that it has of each file. That missed an inner share, a name that the library decodes, and a copy.

**Fix.** The library decides, in `collections/member_paths.rs`, with the check that makes a collection outdated. The ledger passes it the
content of each unreleased collection, and keeps no former paths. A withheld collection waits again only when every path is known to be
published, so a lost list of shares or an absent disk ends no withholding.

**Cost.** The user runs `collection create` again. Each reading of the library parses the unreleased collections.

**Test.** In `deposit_withdrawals`: `hiding_directory_names_withholds_a_waiting_collection_that_has_them`,
`hidden_name_of_an_inner_share_is_not_released`, `hidden_or_renamed_path_withholds_a_collection_despite_an_8_bit_name_or_a_copy` and
`rename_withholds_a_waiting_collection_after_a_lost_ledger_or_a_restore`. Before, the collection was not withheld.
`copy_at_the_root_of_another_share_withholds_no_collection` covers a regression of the first fix.
