# An edition under a revoked key replaced the genuine episodes

**Found by** an independent test of downloads and editions.

**Symptom.** A listener who opened the hash link of an edition that a seized key had signed got the forgery under the genuine name,
and the genuine files in `Title (retracted)`. That happened although the node had stored the revocation.

**Cause.** `find_directory` compared only key, title and serial. The lookup of the link ran beside the moves, and affected only the mark.

**Fix.** An edition under a revoked or redirected key follows no other edition, and counts as a stranger's. An edition that would
replace another is opened only after a lookup of its link has succeeded (`downloads/lookups.rs`). Pausing or cancelling ends that wait.

**Relatives.** A working key has no statement of its own when the root key is redirected past it, so the redirects that were stored with the
earlier edition are checked too. A forgery's greater serial no longer shows the genuine edition as superseded.

**Rejected.** Opening the edition in its own directory when the lookup fails: a short loss of the entry would fetch a whole programme again.

**Cost.** A later edition that is opened by its hash starts about 8 s later, and waits for an entry even if the mirror has it.

**Tests.** `revocation::edition_under_a_revoked_key_replaces_no_file` and
`edition_under_a_working_key_that_the_root_key_has_replaced_replaces_no_file`. Before, both failed with "the episode is replaced".
