# Asking for more while offline discarded a search

**Found by** an independent check of clients' histories.

**Symptom.** `search --more` failed while no entry was online. Once one was, it failed with "no recent search".

**Cause.** `end_search` kept a search in the state `Incomplete`, but not `Offline`.

**Fix.** A search that ends offline is suspended too, if its first round has ended. One that was never sent is still forgotten, so that it
is not sent minutes later.

**Cost.** None.

**Test.** `search::continuation_while_offline_keeps_the_search`. Before, it listed 1,202 of 1,500 files.
