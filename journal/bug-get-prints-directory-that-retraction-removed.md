# `get` printed a directory that a retraction had removed (open)

**Found by** an independent test of the clients.

**Symptom.** An edition dropped the only episode that the user had. `get` exited with 0, and printed the directory, which no longer existed.

**Cause.** The move of the last file removes the empty directory.

**Failed attempt.** Creating the directory again was undone. No record has it, so its title survived the wipe once the user had deleted
`Title (retracted)`.

**Test.** `edition_directory::known_issue_get_prints_the_removed_directory_of_a_collection_without_listed_files`.
`wipe_leaves_no_title_after_the_retracted_files_were_deleted_by_hand` fails with that attempt.
