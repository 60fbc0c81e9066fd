# A removed collection was served again with its next edition

**Found by** an independent test of everyday use.

**Symptom.** After `collection remove` on a fetched collection, fetching its next edition served that.

**Cause.** The removal erased the record, and so left no trace of the choice.

**Fix.** While the downloads have the collection, its record stays, marked as removed, and later editions inherit the mark. It ends when the
directory leaves the shares.

**Cost.** A collection has the optional field `is_removed`.

**Test.** `removed_collection_returns_only_with_a_new_share`.
