# A locked node lists its downloads (open)

**Found by** a review of the lock.

**Symptom.** A program that can read `api.json` gets the paths of the downloads from `GET /api/wipe` while the node is locked.

**Cause.** `vesna wipe --downloads` needs that list, and must not ask for a passphrase. These designs were examined, and none was built:

| Design | Why it fails |
| --- | --- |
| Answer only once the wipe mark is set | The same user can set the mark, ask, and clear it. |
| Destroy the keys before answering | That user can copy the directory first. A wipe on a read-only disk would get no list. |
| Answer with keyed hashes, as a backup has them | The wipe needs their key and directories, so that user finds the same files by the wipe's own search. The wipe could no longer name a changed download. |

Whoever can wipe the downloads without a passphrase can find them, and can also list the download directory.

**Test.** `known_issue_locked_node_lists_its_downloads_for_the_wipe`.
