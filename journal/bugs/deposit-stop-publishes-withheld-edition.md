# `deposit stop` published a withheld edition

**Found by** an independent test of the operator's tools.

**Symptom.** After the stop, the node served an edition with the name of a file that was withdrawn before its release.

**Cause.** Only the ledger withheld the edition. For the library it was merely incomplete.

**Fix.** The stop is refused while the library offers an edition that the ledger withholds.

**Cost.** The user first runs `collection create` or `collection remove`.

**Test.** `deposit_commands::stop_is_refused_while_an_offered_edition_names_a_withdrawn_file`. Before, the command succeeded.
