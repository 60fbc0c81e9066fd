# The withdrawal of a directory hides the pinned files of another

**Found by** an independent test of the fixes to publishing.

**Symptom.** One file was moved out of a directory that was then deleted. The withdrawal of its new directory hid and unpinned the deleted one's files.

**Cause.** Any later change of the new directory made the move look like a rename.

**Fix.** A directory counts as renamed only if its entry has not changed since a scan found the file at the old path, or if its own last change was not one of its entries.

**Cost.** No rename is recognized on Windows, nor if the renamed directory gains or loses an entry and the node restarts before the next command. A directory that
receives a file and is then renamed itself can still be taken for that file's deleted directory.

**Test.** `deposit_origins::removal_of_a_directory_that_changed_after_a_move_keeps_the_pinned_files_of_another`.
