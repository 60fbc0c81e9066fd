# A repeated link fetched nothing after its directory was deleted

**Found by** a trial of restores.

**Symptom.** `get LINK` failed, and asked for `--all`, which also brings back the episodes that were deleted or left out by a command.

**Cause.** A file that is deleted by hand stays deleted, and a directory that is gone may have been deleted or moved.

**Fix.** In a terminal, `get` asks whether to fetch the files again, and then resumes the collection as the page's button does. That skips the declined files.

**What failed.** The first fix resumed without a question. An independent test showed that a nightly `get` then fetched a renamed programme again, with an episode that the user had deleted.
`--output` no longer located the renamed directory, so the wipe left it. That was worse than the error, and is undone.

**Open.** A script still gets the error, which names both ways out (`repeated_link_does_not_fetch_a_deleted_directory`).

**Test.** `edition_directory::deleted_directory_returns_only_after_a_confirmation_and_without_its_declined_episodes`.
