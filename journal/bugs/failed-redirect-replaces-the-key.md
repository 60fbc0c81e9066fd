# A failed `publisher redirect` replaces the key

**Found by** an independent test of publishing.

**Symptom.** On a nearly full disk it exited with 1, had erased the old key, and could not be repeated. The next signature ended the other programmes' links.

**Cause.** The key's document was saved inside the closure whose transaction then failed.

**Fix.** The new key is first stored beside the old one. The transaction with the redirect and the new editions decides: only once the library has that redirect is the
old key erased, by the command, a start or the next signature.

**Rejected.** Moving the key into the database. That needs a migration, and the key would be lost with a damaged database.

**Cost.** One more write. The document has the optional field `next_key`.

**Test.** `programmes::failed_redirect_keeps_the_key_and_can_be_repeated`.
