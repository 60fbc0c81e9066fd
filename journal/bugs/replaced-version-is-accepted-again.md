# An old copy brings back the uncut version of a corrected episode

**Found by** an independent test of an archivist's work.

**Symptom.** After a lost disk, `share add` of an older copy of the recordings made the custodian serve the uncut version, and withhold the corrected one.

**Cause.** A correction left no record of the hash that it replaced.

**Fix.** The transaction that replaces a content at its path excludes it, unless another entry has it. Only a command that names a file with it ends that, and backups
have it.

**Rejected.** A full withdrawal. It would sign an edition without the episode before the corrected one, and end the pin of a recording whose name is reused.

**Cost.** Undoing an accepted edit needs `share add FILE`. An exclusion has the optional field `is_replaced`.

**Test.** `programmes::replaced_version_returns_only_when_it_is_named_even_after_a_restore`, and the model of sharing.
