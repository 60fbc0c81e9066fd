# Sharing again published a file that was withheld for its location

**Found by** an independent test of the page.

**Symptom.** A recording with coordinates was withheld as unreviewed. After Stop sharing and Share, it was offered.

**Cause.** A new share accepts the metadata of its files, and only the index, which the removal purges, knew that this one had been
withheld.

**Fix.** The restrictions record such content, and only `share accept`, `--include` or naming the file accepts it.

**Relatives.** `share add` of a subdirectory, undoing the withdrawal of a directory, and `--downloads` accepted such files too. The page
called an edited file "New".

**Cost.** A new verdict in `restrictions.vesna`. The first start records the files that are withheld then.

**Test.** `withdrawals::unreviewed_file_is_accepted_by_no_command_on_its_directory`. Before, `kitchen.mp3` was offered. The model test now
requires this too.
