# A returning deposit disk showed the hidden directory of a deleted file

**Found by:** an independent test of recent fixes.

**Symptom.** The publisher hid directory names during its absence. A search then showed the directory of a file that only that disk had.

**Cause.** A missing file cannot be sent again, so the custodian never learned of its new path.

**Fix.** The publisher sends `WithholdAbsent` for it. When the disk has returned and the publisher connects, it is offered under the new path.

**Test.** `returning_disk_offers_no_hidden_directory_of_a_deleted_file`.

**Cost.** The file was withheld until then, and [is now renamed](restore-withholds-a-deleted-file.md). The ledger has the optional field `has_outdated_directory`.
