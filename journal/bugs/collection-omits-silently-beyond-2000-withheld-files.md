# `collection create` missed withheld files beyond the first 2,000

**Found by** an independent test of collections.

**Symptom.** With 2,920 withheld files in a share, it exited with 0 for a directory of which it listed 1 file of 366.

**Cause.** It read the share's list of omissions, which has 2,000 paths for each reason.

**Fix.** Beyond that list, a scan keeps one such file for each reason and directory, and each link with a recording's name.

**Cost.** Two paths in memory for each of those.

**Test.** `withdrawals::collection_create_reports_a_withheld_file_beyond_the_list_of_omissions`.
