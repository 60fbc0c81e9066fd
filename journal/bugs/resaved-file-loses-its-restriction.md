# Saving a withheld file anew offered it

**Found by** an independent test of the command line and the API.

**Symptom.** Strangers fetched a withdrawn file that was saved through a temporary file and moved to another directory; a download that was
saved so and then renamed, or moved into a share; and a withdrawn copy whose editor kept a `.bak` file.

**Cause.** Only a file that `share remove` had named made its successor suspected, only in its own directory, and only within one scan.

**Fix.** `scan/successors.rs` treats every withheld entry alike, and also the files that are still in their quiet period. A new file needs a
review if it has the path or the identifier of such a file, or the directory or the name of one that has vanished. A vacated path counts for
2 minutes. The files in a withdrawn directory have no entries, so their names are marked until they vanish. Suspecting every new file of
that scan was rejected: one deleted download would withhold a whole share that is being indexed. A withheld file under a new path is
read without a quiet period, so that its entry outlasts a stop. One below 4 KiB is not: it may be a header that unrelated files have too.
Its identifier and its directory are marked until it is read, so the first scan after a stop sees whether it has vanished.

**Cost.** Two new kinds of mark. An unrelated file that meets those conditions waits for `share accept`. Vacated paths are kept in
memory only. An edit that changes the
inode, the name and the directory at once is [recognized by its audio](edited-copy-of-a-withdrawn-file-is-offered.md).

**Test.** `resaved_withdrawn_file_needs_a_review_in_another_directory`, `resaved_download_needs_a_review_under_its_name_or_in_its_directory`
and `withdrawn_copy_stays_withheld_through_edits_in_its_quiet_period` in `withdrawals.rs`. Before, each listed the edit as offered.
So did `withdrawn_file_stays_withheld_if_the_node_stops_between_two_saves`.
`withdrawn_file_below_4_kib_stays_withheld_if_the_node_stops_between_two_saves` covers the small files.
