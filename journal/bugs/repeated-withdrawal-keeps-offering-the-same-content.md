# A repeated withdrawal left an approved copy offered

**Found by** an independent test of the sketches.

**Symptom.** `share remove` of a withdrawn file neither stopped nor named a copy or a hard link that was shared since.

**Cause.** A withdrawn file has no entry, so the command did not know its content.

**Fix.** It hashes the files that have the size and the sample of approved content, and withdraws that content again. `--exclude` does not,
since scripts repeat it.

**Cost.** The command reads those files first.

**Test.** `repeated_withdrawal_stops_an_approved_copy_or_hard_link` in `similar_files.rs`.
