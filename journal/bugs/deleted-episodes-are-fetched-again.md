# Deleting the last episode made the next edition fetch all

**Found by** an independent test of downloads and editions.

**Symptom.** A listener who deleted each episode after hearing it got all of them again.

**Cause.** A collection went with its last member, and with it the fingerprints of what was declined.

**Fix.** A signed collection stays listed as `missing` when its files are deleted one by one, by command or by hand. Deleting it, its
directory or all copies erases it. A hidden record was rejected: it would keep the title on disk with no way to see or erase it.

**Cost.** The entry stays until the user deletes it.

**Test.** `edition_files::episodes_that_were_all_deleted_do_not_return_until_the_collection_is_deleted`. Before, all four were fetched.
