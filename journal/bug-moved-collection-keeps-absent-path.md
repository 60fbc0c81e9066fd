# A moved collection keeps an absent path (partly fixed)

**Found by** an independent test of everyday use.

**Symptom.** A collection was moved into a share, or renamed with `Thumbs.db` in it. Its entry kept the old path, and a new share of the
directory offered none of its files.

**Cause.** Only a rename in place is followed, and only without a visible file of the user's. A move to another parent reset
`directory_count`.

**Fix.** `Thumbs.db` and `desktop.ini` are ignored, and a directory that moves as a whole keeps its count. The entry still does not follow a
move to another parent: later editions would then be saved in a directory, perhaps a shared one, that the user has not chosen for them.

**Cost.** None.

**Test.** `edition_directory::renamed_directory_with_a_thumbnail_cache_is_followed`.
`known_issue_collection_that_has_a_new_parent_is_listed_with_its_old_path` shows the rest.
