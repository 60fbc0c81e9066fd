# A stranger's backup opened the downloads of a locked page

**Found by** an independent test of the page.

**Symptom.** At a locked page, a backup of any other identity gave the paths and times of the owner's downloads, and played them.

**Cause.** The restore copied the records whoever the backup belonged to.

**Fix.** At a locked page, another identity gets nothing of the old state, which moves to `replaced-N.vesna` under its own passphrase. Keyed hashes of the downloads were tried first, but the wipe's list finds the files by them.

**Cost.** A later wipe does not find those downloads, and says that some may remain.

**Test.** `backup::replacement::backup_of_another_identity_gets_no_name_of_a_download`.
