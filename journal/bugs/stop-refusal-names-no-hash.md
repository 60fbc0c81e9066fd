# `deposit stop` asked for `catalog remove` and named no hash

**Found by** an independent test of the fix of [withheld catalogs](deposit-stop-publishes-withheld-catalog.md).

**Symptom.** The refusal asked the user to remove a withdrawn file from the catalog. That needs its hash, which no command showed once the
file was deleted.

**Cause.** The error had only the catalog's name.

**Fix.** The command's error lists the hashes of the withdrawn files that the catalogs name. The page's message does not.

**Cost.** The error `deposit_has_withheld_edition` has the field `hashes`.

**Test.** `stop_is_refused_while_a_catalog_is_withheld`.
