# The page's wipe waited for a passphrase change

**Found by** an independent test of the operator's tools.

**Symptom.** While a new passphrase rewrote the directory on a slow disk, a wipe on a new connection overwrote its first key only after 15 s. A node that was killed meanwhile opened whole. After `vesna wipe`, the rewrite still saved a valid master key in `staging.vesna`.

**Cause.** The server stopped accepting when the node stopped, and then waited for the request that rewrites the directory. A first passphrase and a restore had the same gap. The rewrite looked only at the wipe mark of its own subdirectory.

**Fix.** The server goes on accepting. It answers the wipe, and holds every other request for the next node, as the socket's backlog did. Whoever writes or moves a master key checks the wipe mark afterwards, and overwrites the keys again if it is set. The rewrite ends at its next file.

**Rejected.** Answering every request from the stopped node is shorter, but would fail each command during a change of the passphrase.

**Cost.** The wipe deletes the overwritten files only once the rewrite has finished its current file.

**Test.** `page_wipe_overwrites_the_keys_while_a_request_rewrites_the_directory` and `request_during_a_rewrite_of_the_directory_waits_for_the_next_node` in `wipe`.
