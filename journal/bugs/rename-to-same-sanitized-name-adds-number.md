# A rename to the same sanitized name added a number

**Found by** an independent test of downloads and editions.

**Symptom.** Renaming `1: a.mp3` to `1_ a.mp3` gave `1_ a (2).mp3`.

**Cause.** That of [the numbered names after a restart](restart-during-edition-renames-misnames-files.md).

**Fix.** The same.

**Cost.** None.

**Test.** `edition_files::rename_to_the_same_sanitized_name_adds_no_number`. Before, the name was `1 (2).mp3`.
