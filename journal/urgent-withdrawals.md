# A withdrawal that has to wait

## Behind a large acceptance

One command is one transaction, and `share add` of a million files held the library and the database for 58 s. A withdrawal stopped serving at once and
was not confirmed early, but a crash undid it, and a custodian heard nothing meanwhile.

| Option | Result |
| --- | --- |
| Split the acceptance into small transactions | Rejected: a kill would leave a part of a command. |
| Let the deposit thread send the hiding unsaved | Rejected: a manifest is saved before it is sent, and that thread waits for the database too. |
| Save the path in a document, and repeat the withdrawal at the next start | Chosen. It needs no lock of the database. |
| Roll the acceptance back, and repeat it after the withdrawal | Chosen too, above 1,024 rows. To the acceptance, that is a withdrawal during its hashing. |

An acceptance that is already stored cannot be rolled back, so a withdrawal still waits while its files enter the index. [The custodian hides the file meanwhile](bugs/withdrawal-waits-for-a-stored-acceptance.md).

## Behind the hashing of its file

The custodian deletes a copy only after the local one was hashed, and so the tombstone came late, or never for a missing or damaged file.
Until then the entry was only hidden.

| Question | Answer |
| --- | --- |
| Is the file served or released meanwhile? | No, and neither is a collection that names it. |
| Does a new custodian learn its name? | No: it inherits no hidden entry. |
| Does the custodian learn the name of a missing file that it never got? | It did. That file now gets its tombstone at once. |
| Does the withdrawal outlast a return to an old disk? | **It did not:** that disk offered the file, and the custodian served it again. |

The entry now records the withdrawal, and keeps its copy. Like a tombstone, that outranks the library until a command names the file, passes to a
new custodian, and is repeated in an old library. `old_disk_image_does_not_undo_a_withdrawal_whose_copy_was_kept` tests it.
My first form made a readmitted file wait for a new release, as a deleted one does. A test showed that moving a share would then take the archive offline.
Another found that a backlog went on waiting for an unreadable file that had got its tombstone, since only a change of an entry woke the uploader.
