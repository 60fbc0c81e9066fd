# Asking for more while offline discards a search (open)

**Found by** an independent check of clients' histories.

**Symptom.** `search --more` fails while no entry is online. Once one is, it fails with "no recent search".

**Cause.** `end_search` keeps a search in the state `Incomplete`, but not `Offline`.

**Fix.** None was tried.

**Cost.** None.

**Test.** None yet.
