# A repeated import deleted the surviving copies

**Found by** an independent test of the operator's tools.

**Symptom.** `backup import` was interrupted beside a surviving disk of deposits. The repeated command succeeded, and had deleted every copy. `init` did the same.

**Cause.** The clean-up of an interrupted creation called the wipe's function, which also empties the subdirectories.

**Fix.** It deletes only the files directly in the data directory, which are all that a creation writes.

**Cost.** None.

**Test.** `interrupted_import_keeps_the_copies_and_can_be_repeated` and `interrupted_init_keeps_the_copies_and_can_be_repeated`, in `backup::crash_points`.
