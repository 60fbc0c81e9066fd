# A restore brought back `--all-files`, and forgot hidden directory names

**Found by** an independent test of the fixes to shares and collections.

**Symptom.** After a restore, a plain `share add` offered documents, although the user had turned `--all-files` off. It also sent the directory names of a share that had hidden them.

**Cause.** The backup copied the options of removed shares, even outdated ones, and had none of the current shares.

**Fix.** Of all options, the backup has only hidden directory names, for current and removed shares.

**Cost.** `--all-files` must be given again after a restore.

**Test.** `withdrawals::restore_keeps_directory_names_hidden_and_offers_only_recordings`. Before, it listed `contacts.txt`.
