# A withdrawal forgets the files that it could not hash in 20 s

**Found by** an independent test of sharing.

**Symptom.** `--auto` and `share add` offered the copies of such files.

**Cause.** Nothing read them after the command had returned.

**Fix.** The path is stored, and the hashing thread reads the rest, also after a restart. `--auto` and commands on directories wait for that, and `--auto` also for a
running withdrawal.

**Cost.** The database has the withdrawn path until then, and new files are accepted later. Removing an outermost share still leaves identical files in other shares
offered, and lists them: the user has accepted each, and a library is moved that way.

**Test.** `acceptance::withdrawal_goes_on_reading_its_files_after_its_timeout_and_after_a_restart` in `vesna-store`.
