# `deposit stop` published a withheld catalog

**Found by** a review of the fix that withholds catalogs.

**Symptom.** After `deposit stop`, the node served a catalog with the name of a file that was withdrawn before its release.

**Cause.** The command checked only for withheld collections.

**Fix.** It is also refused while the current catalog is withheld, and names `catalog remove`.

**Test.** `stop_is_refused_while_a_catalog_is_withheld`.
