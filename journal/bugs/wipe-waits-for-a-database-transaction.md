# The wipe waits a minute for a database transaction

**Found by** an independent test of the operator's tools.

**Symptom.** With the node suspended during a commit, the keys stayed intact for 60 s.

**Cause.** The wipe read the list of downloads first, also if it was to delete none, with SQLite's usual timeout.

**Fix.** The page's wipe and `wipe --yes` do not read the database. A command that may delete downloads waits 0.5 s for its lock, and then takes the
running node's list.

**Cost.** If a node is in a long transaction and gives no list within 3 s, its downloads are reported and not deleted.

**Test.** `urgent_commands::wipe_does_not_wait_for_a_database_transaction`.
