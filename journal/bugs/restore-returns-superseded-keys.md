# A restore returned to keys that the user had given up

**Found by** an independent test of the restore.

**Symptom.** A restore over a readable state replaced the working key by one that the root key had superseded, or that was revoked, so no listener got the next edition. It also trusted a removed publisher again, and forgot an added one.

**Cause.** `PublisherBackup::merge` kept the current key only if the backup's key redirected to it, and always took the backup's known publishers.

**Fix.** It erases a key that the replaced state knows as revoked. Of two redirects of one key, the greater serial decides, as it does for listeners. Of two lists of known publishers, the one with more changes prevails.
The document counts them in `known_revision`, since a record of the removed keys would show whom the user knew, and since the backup may be the newer state.

**Limits.** Changes to the list under release 0.3.0 are not counted. A key that is unrelated to the backup's does not replace it, and the restore is refused until that key is exported.

**Tests.** In `backup::replacement`: `restore_keeps_the_working_key_of_the_newer_redirect`, `restore_returns_no_revoked_key` and `restore_keeps_the_newer_list_of_known_publishers`.
