# A waiting edition published the name of a withheld file

**Found by** an independent test of the fixes of deposits.

**Symptom.** A file and an edition that named it both waited. The file was deleted or renamed, and the release published the edition with
its old name, size and hash.

**Cause.** Only a withdrawal looked at the editions that name a file.

**Fix.** An unreleased collection is withheld while a member is withheld or renamed, if that happened before the member's release. It
returns with the member. After a restore, an adopted collection is withheld with any waiting file that was stored before it. A relative: a
lost ledger released an edition that was withheld for a withdrawn member.

**Cost.** The user has to run `collection create` again; until then the older edition stays. A lost ledger also withholds a waiting edition
that names the old version of a released file, since the list does not say that this was released. A catalog's members are shards, so this
does not cover the names in a catalog, nor a rename after a restore.

**Test.** `deposit::tests::retractions::waiting_edition_is_withheld_until_its_retracted_member_returns`,
`withheld_edition_stays_withheld_after_the_loss_of_the_ledger` and `adopted_edition_is_withheld_with_a_waiting_file_that_precedes_it` each
found the waiting edition offered before.
