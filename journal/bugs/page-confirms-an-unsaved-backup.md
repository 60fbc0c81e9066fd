# The page recorded a backup that the browser had not saved

**Found by** an independent test of backups, before the reminder's release.

**Symptom.** With a full download disk, no file existed, and the node no longer asked for a backup of its publishing key.

**Cause.** The page confirmed the backup right after it started the download, whose result a browser does not report.

**Fix.** The page asks the user to find the file, and confirms it only at **The file is saved**.

**Test.** `a backup of the publishing key counts once the user confirms its file`, in `tests/browser/secrets.test.js`.
