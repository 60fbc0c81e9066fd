# A returning deposit disk missed renames and returns of files

**Found by:** an independent test of recent fixes.

**Symptom.** It released a file under its former name. After 30 days, it deleted a file that had been shared again, and released one that had returned and was then withdrawn.

**Cause.** The record for the absent disk treated each commit as the end of its entry for that file. That dropped the path and the first serial, and left a tombstone in force.

**Fix.** It keeps the path and the first serial of each file that arrives or is renamed. A copy under another path is withheld.

**Test.** `returning_disk_offers_no_former_name` and `disk_that_returns_after_30_days_gets_the_last_change_of_each_file`.

**Cost.** `deposit-originals` has two keyed hashes for each stored file, and is rewritten for each arrival, also on a replacement disk. Withholding a renamed file [reordered the releases](returning-deposit-disk-loses-serials.md), so it is now renamed.
