# Delete with all copies deleted an edit

**Found by** an independent test of downloads and editions.

**Symptom.** A second download that the user had edited, and that was listed as changed, was deleted as a copy.

**Cause.** Altered files counted as copies, and only their size was checked.

**Fix.** An altered download is a copy of its own kind, which is named and stays. `--force` applies to the named IDs only; every other
copy is checked by its hash.

**Cost.** None.

**Test.** `download_identity::deleting_all_copies_keeps_and_names_one_that_was_edited`. Before, the edit was gone.
