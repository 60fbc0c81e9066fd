# `get` printed a directory that a retraction had removed

**Found by** an independent test of the clients.

**Symptom.** An edition dropped the only episode that the user had. `get` exited with 0, and printed the directory, which no longer existed.

**Cause.** The move of the last file removes the empty directory.

**Failed attempt.** Creating the directory again was undone. No record has it, so its title survived the wipe once the user had deleted
`Title (retracted)`.

**Fix.** `get` prints no path for it, and says that no file of the edition is saved. With `--json`, `path` is `null`. It does not print
`Title (retracted)`, since a script would then play or share retracted files as the collection.

**Cost.** Such an item has no line on stdout, although the status is 0. The list of downloads still has the path, at which later files are saved.

**Test.** `edition_directory::get_prints_no_directory_that_a_retraction_has_removed`.
`wipe_leaves_no_title_after_the_retracted_files_were_deleted_by_hand` fails with the first attempt.
