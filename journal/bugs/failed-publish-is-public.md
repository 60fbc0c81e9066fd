# A failed `publish` makes the episode public

**Found by** an independent test of publishing.

**Symptom.** On a nearly full disk, `publish` exited with 1 while strangers could fetch the episode, and the edition was signed later by itself.

**Cause.** The row, the acceptance, the edition and the mark of the signature were four transactions.

**Fix.** They are one. The command reads the file itself instead of waiting for a scan, so it stores nothing beforehand. Every change of the offerings is now a
transaction of the library, and a signature holds its lock from the first look at the files to the commit.

**Cost.** A signature waits for a large acceptance that is being committed. The file is hashed once instead of twice.

**Test.** `programmes::failed_publish_has_published_nothing`, which raises a limit on file sizes until the command succeeds.
