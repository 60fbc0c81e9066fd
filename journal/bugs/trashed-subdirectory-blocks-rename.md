# A trashed subdirectory keeps a renamed collection from being followed (ended in 0.3.0)

**Found by** an independent test of the fixes to restores.

**Symptom.** An episode is moved into a new subdirectory, which is trashed, and the collection is renamed. The next edition is saved under
the old name, with that episode.

**Cause.** A regression of ad4a387: `is_trashed_directory` takes any trashed directory for the collection's.

**Fix.** None. A test of the name would [save editions in another directory](trashed-collection-adopts-another-directory.md)
after a rename.

**Failed attempt.** b028b8d compared the creation times of the directories. An independent test showed that any older directory of the
user's passed, and got the next edition. That is undone. A fix needs a record of the directory's own identity.

**Cost.** None.

**Test.** `edition_directory::known_issue_rename_is_not_followed_after_a_subdirectory_was_trashed`.
`older_own_directory_gets_no_edition_after_another_was_trashed` fails with the attempt.
