# A symbolic link to a listed episode failed `collection create`

**Found by** an independent test of the operator's tools.

**Symptom.** With `latest.mp3 -> 2027-01-08.mp3` in the directory, each nightly edition exited with status 1.

**Cause.** Every link with the extension of a recording counted as an omission.

**Fix.** A link does not count if its target is an indexed or withdrawn file of the same collection.

**Cost.** None.

**Test.** `input::symbolic_link_fails_an_edition_only_if_it_lacks_the_target`.
