# A second edit offered a withdrawn file

**Found by** an independent test of the fixes to shares and collections.

**Symptom.** A withdrawn file that was unreviewed after an edit and a rename was offered after the next edit. A review found that a withdrawn copy was offered when it was saved under a new name.

**Cause.** The suspicion was stored only on one content, and only withdrawals by path counted as vanished.

**Fix.** Such content has a mark of its own. A scan passes it to the new file at that path, with that identifier, or in the directory from which the file has vanished. A vanished withdrawn copy does the last too. A file that is unreviewed only for its metadata passes on nothing, so removing the tag still frees it.

**Cost.** One new kind of mark. An unrelated file that arrives in the same directory and scan as such a deletion needs `share accept`.

**Test.** `withdrawals::resaved_withdrawn_file_or_copy_stays_withheld_through_later_edits`, and `edited_and_moved_file_is_withheld_without_exact_identifiers` in `tests/disk`. Before, both listed the edited file as offered.
