# A released edition kept hidden directory names

**Found by** an independent test of scheduled releases.

**Symptom.** After `share add --no-directory-names`, `collection list` said that the collection was not offered, and the custodian still
served it.

**Cause.** Hidden names withheld only unreleased editions.

**Fix.** They withhold a released one too, until the names are sent again. A restored publisher reads its released editions back. It does
not know their directories, so one is withheld if a share without directory names has a member below one of the names that it shows. Sharing
only a subdirectory, or a copy elsewhere, withholds nothing.

**Cost.** Each reading of the library parses the collections that it no longer lists. After each start, a restored publisher reads up to
16 MiB of collections into memory, until it has made them again. Released ones beyond that limit are not examined, nor are
those at a custodian of 0.2.0, which cannot send them back. [All of those are withheld](unreadable-edition-keeps-hidden-directory-names.md).

**Tests.** `released_collection_is_withheld_while_its_directory_names_are_hidden`,
`hidden_directory_names_withhold_a_released_edition_after_a_restore` and
`subdirectory_or_copy_that_is_shared_after_a_restore_withholds_no_released_edition` in `deposit_withdrawals`.
