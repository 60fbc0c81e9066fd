# A custodian that forgot its passphrase could not restore

**Found by** a review of the manual against the code.

**Symptom.** The passphrase screen refused a backup if the node might have deposits or a publishing key. The only way on was a wipe, which destroyed friends' only copies.

**Cause.** A restore destroyed what it could not read.

**Fix.** The copies stay, the backup has their keys, and the unreadable files move to `replaced-N.vesna`. A backup of that directory gives its keys to the restored node.

**Cost.** Those files stay under the old passphrase until a wipe.

**Test.** `backup::replacement::state_with_a_forgotten_passphrase_is_retained_until_a_wipe`.
