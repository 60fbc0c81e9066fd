# `collection remove` left the released edition of a renamed directory

**Found by** an independent test of the operator's tools.

**Symptom.** After a rename, `collection create` and `collection remove` in the new directory, the custodian went on serving the earlier
edition. Release 0.2.0 deleted it.

**Cause.** A superseded edition keeps its own origin, and `Ledger::apply_removal` compared only that with the removed directory.

**Fix.** It also records the origin of its last successor, which stays if that successor is withdrawn.

**Cost.** The ledger has the optional field `successor_origin`.

**Test.** `removal_of_a_collection_deletes_the_edition_from_before_a_rename`.
