# A moved collection kept an absent path

**Found by** an independent test of everyday use.

**Symptom.** A collection was moved into a share, or renamed with `Thumbs.db` in it. Its entry kept the old path, and a new share of the
directory offered none of its files.

**Cause.** Only a rename in place is followed, and only without a visible file of the user's. A move to another parent reset
`directory_count`.

**Fix.** `Thumbs.db` and `desktop.ini` are ignored, and a directory that moves as a whole keeps its count. After a move to another parent,
the entry shows the directory that has all of its files. Later editions are saved under the old path, since the user has not chosen the new
one for them, and it may be shared.

**Cost.** None.

**Test.** `edition_directory::renamed_directory_with_a_thumbnail_cache_is_followed`.
`edition_directory::collection_that_has_a_new_parent_is_listed_with_its_new_path`.
