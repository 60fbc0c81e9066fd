# A later `--only` narrowed a waiting `get`

**Found by** an independent test of downloads and editions.

**Symptom.** `get --all --wait` exited with 0 and one of three files.

**Cause.** A selection replaced the one for which the request was still running.

**Fix.** A running request keeps the union, and a command that needs no further file does not end another's reload.

**Cost.** None.

**Test.** `edition_files::later_selection_adds_to_one_that_is_waiting`. Before, only `02.mp3` arrived.
