# A withdrawn file was offered after an edit and a move

**Found by** an independent test of downloads and editions.

**Symptom.** A file in a withdrawn directory got a tag and was moved out within one scan. A stranger fetched it.

**Cause.** A withdrawal marked the directory's identifier, and only the contents of its files.

**Fix.** Every withdrawn file has a lasting mark on its inode and creation time, which restricts each later content of that file. That also
covers a file that is moved out of the shares, edited in place and moved back. Without an exact creation time, the mark lasts while the file
is seen, and makes it unreviewed.

**Rejected.** Marking the files as withdrawn paths would have left each of them withdrawn when the directory is shared again.

**Cost.** One more mark for each withdrawn file.

**Test.** `withdrawals::withdrawn_file_stays_left_out_after_an_edit_and_a_move`, and
`edited_and_moved_file_is_withheld_without_exact_identifiers` on exFAT. Before, `edited.mp3` was offered. The model test now makes both
changes within one scan, and fails on fb2d487.
