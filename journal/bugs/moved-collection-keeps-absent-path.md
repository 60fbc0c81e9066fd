# A moved collection keeps an absent path (ended in 0.3.0)

**Found by** an independent test of everyday use.

**Symptom.** A collection was moved into a share, or renamed with `Thumbs.db` in it. Its entry kept the old path, and a new share of the
directory offered none of its files.

**Cause.** Only a rename in place is followed, and only without a visible file of the user's. A move to another parent reset
`directory_count`.

**Fix.** `Thumbs.db` and `desktop.ini` are ignored, and a directory that moves as a whole keeps its count. The entry still does not follow a
move to another parent: later editions would then be saved in a directory, perhaps a shared one, that the user has not chosen for them.

**Failed attempt.** b028b8d listed a directory with the same name that had all of the files. An independent test moved the only episode into
an own `Work/News`, and Add to library then offered the private files there. The new path also had no event. That is undone, since the
directory's own identity is not recorded: `edition_directory::collection_is_not_listed_as_an_own_directory_with_its_name`.

**Cost.** None.

**Test.** `edition_directory::renamed_directory_with_a_thumbnail_cache_is_followed`.
`known_issue_collection_that_has_a_new_parent_is_listed_with_its_old_path` shows the rest.
