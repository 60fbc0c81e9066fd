# A new passphrase undoes a withdrawal that a full disk had refused

**Found by** a reading of the code that encrypts a data directory.

**Symptom.** A file was withdrawn while the database took no write, and the node was stopped. After `vesna passphrase`, the next start offered the file again.

**Cause.** Such a withdrawal is an empty marker file until the next start, and the encrypted copy dropped every file without a header.

**Fix.** The copy has the markers too. Their names are keyed by the library's key, which stays.

**Cost.** None.

**Test.** `secrets::added_passphrase_keeps_a_withdrawal_that_the_database_has_refused`.
