# The wipe deletes no download of a running, encrypted 0.2.0 (a limit of the design)

**Found by** an independent test of the operator's tools.

**Symptom.** After the binary was replaced beside a running node, `wipe --yes --downloads` without the passphrase destroys the records,
deletes no download, and exits with status 1. Other commands failed with the text of the JSON decoder; they now ask for a restart.

**Cause.** The earlier `GET /api/wipe` does not tell a download from the user's own file that a request has found, and the stored list needs
the passphrase.

**Fix.** None. Deleting the files whose timestamps were within 60 s of their record was built, and removed again: an independent test copied
an own file just before its request, and the wipe deleted it.

**Cost.** None.

**Test.** `known_issue_wipe_beside_a_running_0_2_0_deletes_no_download`.
