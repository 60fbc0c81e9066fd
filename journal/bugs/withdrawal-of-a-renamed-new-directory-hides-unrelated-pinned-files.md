# The withdrawal of a new directory hides an unrelated pinned file

**Found by** an independent test of the fixes to publishing. No release had the bug.

**Symptom.** One file was moved into a new directory, its old one was deleted, and the new one was renamed. The withdrawal of that hid and unpinned a file of the deleted directory.

**Cause.** Any rename or `chmod` of a file's new parent counted as the rename of its old one.

**Fix.** The [directory's identifier](withdrawal-misses-a-pinned-file-after-a-rename-and-a-restart.md) decides, or else the file's last scan. The parent's change time is used only where neither is known, and for the directories further up.

**Cost.** None.

**Test.** `deposit_origins::removal_of_a_new_directory_that_was_renamed_keeps_the_pinned_files_of_another`.
