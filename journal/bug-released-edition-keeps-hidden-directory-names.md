# A released edition kept hidden directory names (partly fixed)

**Found by** an independent test of scheduled releases.

**Symptom.** After `share add --no-directory-names`, `collection list` said that the collection was not offered, and the custodian still
served it.

**Cause.** Hidden names withheld only unreleased editions.

**Fix.** They withhold a released one too, until the names are sent again. A restored publisher does not read its released editions back, so
it still needs `collection create` or `deposit withdraw` for those.

**Cost.** Each reading of the library parses the collections that it no longer lists.

**Test.** `deposit_withdrawals::released_collection_is_withheld_while_its_directory_names_are_hidden`.
`known_issue_released_edition_shows_hidden_directory_names_after_a_restore` shows the open case.
