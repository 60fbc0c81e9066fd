# A restore dropped the withdrawals of another database

**Found by** an independent test of the operator's tools.

**Symptom.** A node lost its database, withdrew a file, and then restored its backup. `share add` offered that file. A backup of another identity dropped the computer's withdrawals too.

**Cause.** Withdrawals are keyed hashes, each database has its own key, and a library had room for one. A keyed hash cannot be converted without its path or content.

**Fix.** The rows of both sides share the same tables, and `former_library_keys` has the other keys. A lookup tries every key, a new row uses the current one, and the end of a withdrawal erases it under all. Another identity's withdrawals and release times stay too, since they concern the computer's files.

**Rejected.** A refusal would leave the user without the backup's friends and keys, and a report would not say which files to withdraw again.

**Cost.** A new table, and one more keyed hash for each lookup and merged database.

**Test.** `restore_keeps_the_withdrawals_of_two_databases_until_a_command_names_them` and `backup_of_another_identity_keeps_the_withdrawals_of_the_computer` in `backup::both_orders`.
