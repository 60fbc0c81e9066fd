# Stopping a share erased its collections

**Found by** an independent test of the page.

**Symptom.** After Stop sharing and sharing again, the programme was gone, and its link revived only if the exact title was typed. After
withdrawing one episode and undoing that, the collection stayed off. No dialog mentioned either.

**Cause.** A collection outside the shares was deleted, and one that named a withdrawn file lost its content, so that no name stayed on
disk.

**Fix.** Only `collection remove`, a revocation or a successor erases an own collection. In both cases its content is now encrypted under a
hash of its own list of paths and hashes, so the names are as unreadable as before. Each scan tries the files that its directory offers as
the key, and an exact match restores the same bytes. The dialog names the collections that it suspends.

**Rejected.** Keeping the list in the clear would leave withdrawn names on a seized disk. Signing again by itself would publish an edition
that the user did not ask for.

**Relatives.** A collection went on showing directory names that its share had hidden since; it is now outdated
(`collection_is_not_offered_once_its_directory_names_are_hidden`). A fetched collection that is neither among the downloads nor shared is
still erased, since no list would show it.

**Cost.** A suspended collection's path and title stay on disk and in the list until `collection remove`. If the directory has other files
when it returns, the collection needs an update. One optional field in `collections.vesna`.

**Test.** `collection_lifecycle::collection_returns_when_a_withdrawal_is_undone`, and "stopping a share names the collections that it
suspends" in the browser. Before, the list was empty.
