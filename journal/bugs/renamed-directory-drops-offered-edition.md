# Renaming a collection's directory deleted its offered edition

**Found by** an independent test of deposits and mirrors.

**Symptom.** After a rename and `collection create` under the same title, the stable link failed until the next release.

**Cause.** A successor had to have the same name and directory.

**Fix.** A signed edition's successor is one with the same stable link and a higher serial, or another collection of the same directory. The
serial keeps an old disk from retiring a newer edition.

**Cost.** None.

**Test.** `deposit_withdrawals::offered_edition_outlasts_a_moved_directory_and_not_a_moved_and_withdrawn_file`. Before, the link showed no
edition.
