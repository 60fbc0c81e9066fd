# An encrypted disk showed what its owner publishes (fixed but for totals)

**Found by** an independent test of the operator's tools.

**How it showed.** Any SQLite client could count the shared, deposited, withdrawn and scheduled recordings of a stopped node with a passphrase.

**Cause.** Each row had its table's name in plaintext, and its own length.

**Fix.** [The rows of all tables are interleaved and padded](../row-groups.md). A start moves those of 0.3.0.

**What stays open.** The number of all rows, that of the downloads and shares together, and the length of a row of over 900 bytes, such as a collection's list. The disk's free blocks may keep
what 0.3.0 wrote.

**Cost.** See the decision.

**Tests.** `file_shows_neither_the_tables_nor_the_lengths_of_short_rows`, `start_moves_every_row_of_release_0_3_0_into_its_group`, the model
`grouped_and_ungrouped_rows_equal_maps_after_commits_and_rollbacks`, and `known_issue_encrypted_database_shows_its_downloads_and_long_rows`.
