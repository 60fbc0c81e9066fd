# A deleted collection returned through an earlier request

**Found by** an independent test of the fix for replaced editions.

**Symptom.** A repeated `get` fetched the new edition, the user deleted it, and the first request fetched it again.

**Cause.** The request for the replaced edition stayed beside the new one, with its fallback.

**Fix.** A repeated stable link takes over the waiting request. Opening an edition discards the fallbacks to its link for that destination.

**Cost.** A request whose fallback is discarded keeps waiting for its own edition.

**Test.** `edition_replacement::deleted_collection_does_not_return_through_an_earlier_request`.
