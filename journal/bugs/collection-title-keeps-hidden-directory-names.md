# A collection's title kept hidden directory names

**Found by** an independent test of the library.

**Symptom.** After `--no-directory-names`, a search still found `Ivan Petrov - Kazan.vesna-collection`. In a share that already hid its
names, `collection create` without a terminal published one as the title.

**Cause.** Only the members' paths were compared with the names that a share sends.

**Fix.** A collection is outdated, and its custodian withholds it, while its title consists of the last names of its directory and a share
hides one of them. Such a title needs `--title`, which approves it. Recording that a title was derived was rejected, since the page sends
the proposed title like a typed one.

**Cost.** A new optional field `is_title_approved` in `collections.vesna`, and the error `collection_needs_title`. An earlier collection
whose names were hidden before the upgrade [keeps its title](upgrade-ends-a-titled-collection.md), even if that was not chosen.

**Test.** `collection_is_outdated_while_its_title_has_hidden_directory_names` and `hidden_directory_name_is_no_default_title` in the store,
and `deposit_faults::custodian_withholds_a_collection_whose_title_has_hidden_directory_names`.
