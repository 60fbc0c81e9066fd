# A withdrawal reaches the custodian only after a large acceptance is indexed

**Found by** the list of the previous release's known issues.

**Symptom.** With 150,000 files being added, a custodian's hits for a withdrawn file went on for 21 s, in a debug build on a loaded machine. A
publisher's own collections went on naming it.

**Cause.** A stored acceptance cannot be rolled back, and holds the library's transaction while its files enter the index. The withdrawal's suspension
stopped only the node's own serving of the files.

**Fix.** While a withdrawal waits for an acceptance, the deposit hides its files and reads no other change of the library, so that manifest goes out
first. An own collection that names a suspended file is not served. In two such runs, no search that began after the command had a hit.

**Cost.** The command still answers only after the acceptance, and the custodian deletes its copy only then.

**Test.** `suspension::suspension_reaches_the_deposit_and_the_collections_during_an_acceptance` in vesna-store.
