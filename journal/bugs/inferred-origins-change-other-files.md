# Inferred paths of missing files erased their directory names, or withheld them

**Found by** an independent test of deposits, in three forms. No release had this bug.

**Symptom.**

- One file was moved out of an archive, and the rest was deleted. The custodian renamed the rest, and no search found their directory.
- After such a move, `share remove` of the target directory withheld the whole archive.
- After a restore, `--no-directory-names` or `share remove` on one share did the same to the files of a lost share.

**Cause.** The ledger guessed the path of a missing file from the moves of other files, and applied the rules of that path. A shortened
description overwrote the only one.

**Fix.** The inference is undone, with the ledger's fields `inferred_origin` and `adopted_directory`.

**Cost.** Commands again skip missing files [after a rename](renamed-directory-keeps-missing-file-served.md) and
[after a restore](share-remove-after-restore-keeps-missing-file-served.md). `deposit withdraw` reaches those; nothing restored a description.

**Tests.** `move_of_one_file_keeps_the_descriptions_in_its_deleted_directory`,
`removal_of_another_directory_keeps_the_files_of_a_deleted_directory_served` and `commands_on_a_restored_share_keep_the_files_of_a_lost_share`.
