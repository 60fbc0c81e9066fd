# The wipe deleted no download of a running 0.2.0

**Found by** an independent test of the operator's tools.

**Symptom.** After the binary was replaced, `wipe --yes --downloads` without a terminal destroyed an encrypted node's records and deleted no
download. Other commands failed with the text of the JSON decoder.

**Cause.** The response of `GET /api/wipe` has new required fields, and the list that failed to decode was dropped.

**Fix.** If the stored list cannot be decrypted, the wipe takes the hashes from the node's list of downloads. It deletes a file that has its
hash and whose timestamps are within 60 s of its record, the change time not before it, and names the others. An unexpected response tells
the user to restart the node.

**Cost.** A download that has left the list, or was touched since, is named and not deleted.

**Test.** `wipe::wipe_takes_the_downloads_from_a_running_node_of_the_previous_release`.
