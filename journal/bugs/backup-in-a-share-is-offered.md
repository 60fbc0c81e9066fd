# A backup in a share was offered

**Found by** an independent test of the operator's tools.

**Symptom.** `share add --all-files` offered a backup that the user had saved in that directory. Whoever fetched it could guess its passphrase offline.

**Cause.** A file of an unknown format is not flagged.

**Fix.** The header of a backup or a key file is flagged under any name, so the user has to name the file or accept the flagged ones.

**Cost.** None. A backup that was scanned or accepted before the upgrade stays as it is.

**Test.** `backup::both_orders::backup_in_a_share_of_all_files_is_not_offered`.
