# One damaged byte in `passphrase.vesna` loses the whole node

**Found by** a review of the known issues.

**Symptom.** The identity, the friends and the keys each had a second copy, but none could be read without the one file with the master key.

**Cause.** That file had no copy, since a second one could outlast a change of the passphrase or a wipe.

**Fix.** `passphrase.copy.vesna` has the same bytes, and stands in for a file whose checksum fails. A change destroys the copy before it replaces the file, the wipe overwrites both first, and each start repairs either.

**Cost.** If release 0.3.0 changes the passphrase, the copy opens with the old one until a later release starts.

**Test.** `directory::damaged_master_key_returns_from_its_copy_under_the_last_passphrase` in `vesna-store`.
