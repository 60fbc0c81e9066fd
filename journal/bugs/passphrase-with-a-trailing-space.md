# A space after a passphrase locked the backup

**Found by** an independent test with other systems' tools.

**Symptom.** `echo WORDS > FILE` in cmd.exe ends the line with a space. The words alone did not open that backup.

**Cause.** The space was a part of the passphrase.

**Fix.** The cipher seals under the passphrase without the white space around it, for every file and interface. It opens with that form, and then with the exact one, which earlier releases used.

**Cost.** A wrong passphrase with such white space takes two derivations. Release 0.3.0 opens a new key file only with the trimmed form.

**Test.** `backup::white_space_around_a_passphrase_is_no_part_of_it`, and `passphrase_that_an_earlier_release_sealed_with_white_space_still_opens`.
