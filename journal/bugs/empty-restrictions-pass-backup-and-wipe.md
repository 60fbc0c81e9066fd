# An empty restrictions.vesna passed the export and the wipe

**Found by** an independent test of the operator's tools.

**Symptom.** With that file cut to 0 bytes, `backup export` saved a backup without withdrawals, and `wipe --downloads` left a download that
was not listed. Both exited with status 0.

**Cause.** An earlier release wrote an empty file. Only the start also looked at the shares, which say whether the restrictions were ever
stored in their own format.

**Fix.** `is_old_index` takes the shares, for all three callers. The wipe also fails if the file and its marker were deleted.

**Cost.** With such a file, the wipe only names the listed downloads, as with any other damage.

**Test.** `wipe::lost_records_fail_the_export_and_the_wipe` and `wipe_fails_with_the_empty_records_of_a_node_without_shares`.
