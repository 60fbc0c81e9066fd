# Checking a passphrase exceeds the bound on memory (a limit of the design)

**Found by** an independent check of clients' histories.

**Symptom.** Nodes with a passphrase peaked at 75 to 87 MB, against a bound of 50. The one that was examined fell to 20 MB after its start.

**Cause.** Argon2id uses 64 MiB.

**Fix.** None. Stored directories need that size, and a smaller one would make a seized disk cheaper to attack.

**Cost.** None.

**Test.** `known_issue_passphrase_exceeds_the_memory_bound`.
