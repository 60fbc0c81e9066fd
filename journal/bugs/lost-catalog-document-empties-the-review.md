# A withdrawal asked nothing after `catalogs.vesna` was lost

**Found by** a review of the causes of earlier bugs.

**Symptom.** The edition stayed offered, but `catalog list` and the review were empty.

**Cause.** That document had a second list of the user's catalogs.

**Fix.** The library's editions are the only list. Without the shards, the review fails and names `catalog restore`, and a custodian holds the catalog.

**Cost.** None.

**Test.** `withdrawal_asks_after_the_loss_of_the_catalogs_document`.
