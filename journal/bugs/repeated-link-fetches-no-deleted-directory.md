# A repeated link fetched nothing after its directory was deleted

**Found by** a trial of restores.

**Symptom.** `get LINK` failed, and asked for `--all`, which also brings back the episodes that were deleted or left out by a command.

**Cause.** A file that is deleted by hand stays deleted, and that rule made no exception for a programme of which nothing is left.

**Fix.** Where `get` would fail because the directory is gone from a disk that is present, it resumes the collection, as the page's button does. That skips the declined files. A restart, a follow
and an edition bring nothing back, and neither does `get` while the directory exists.

**Changed promise.** "A collection that was deleted by hand stays deleted" gains "until its link is requested again", which `download delete` has always meant.

**Cost.** A renamed directory looks deleted, so `get` without `--output` fetches it again, and says so.

**Test.** `edition_directory::deleted_directory_returns_only_for_its_link_and_without_its_declined_episodes`.
