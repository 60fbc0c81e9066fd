# Setting a passphrase published the next signing time

**Found by** an independent test of downloads and editions.

**Symptom.** The first edition after `vesna passphrase` had the time in milliseconds as its serial.

**Cause.** A key counts as moved when the creation time of `identity.vesna` changes, and encryption writes that file anew.

**Fix.** The encrypted copy of `publishers.vesna` gets the creation time of the new identity file before the copy is committed, unless the
key had moved before.

**Cost.** None.

**Test.** `collection_lifecycle::passphrase_does_not_make_the_next_serial_show_the_time`. Before, it failed with "the serial shows the
time".
