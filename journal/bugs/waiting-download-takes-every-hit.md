# A download that waited for space hid its collection from lookups

**Found by** an independent test of the core.

**Symptom.** While a collection's download waited for disk space, `collection show` said that no node had it, and `follow add` stored a follow without files.

**Cause.** The user, a lookup and the mirror fetch a file independently, and every hit went to the first of them.

**Fix.** A hit goes to the first one that has no source. Giving it to all was rejected: two circuits with one ticket would show the holder that they have one downloader.

**Cost.** None.

**Test.** `download_that_waits_for_space_leaves_hits_to_the_other_owners`.
