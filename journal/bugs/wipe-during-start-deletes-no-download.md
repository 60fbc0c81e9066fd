# A wipe during the start of an encrypted node deletes no download (a limit of the design)

**Found by** an independent test of the fixes to restores.

**Symptom.** Without the passphrase, `wipe --yes --downloads` destroys the keys, says that no download is deleted, and exits with status 1.

**Cause.** The node cannot give its list until it is unlocked, and the wipe has destroyed its files by then.

**Fix.** None. Only a wait for the unlock would get the list, and the wipe promises to destroy the keys first, without waiting for the node.

**Cost.** None.

**Test.** `wipe::known_issue_wipe_during_the_start_of_an_encrypted_node_deletes_no_download`.
