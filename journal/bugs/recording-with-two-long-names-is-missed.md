# Searches missed a recording that its holder had under several long names

**Found by** an independent test of the core.

**Symptom.** In an idle network, 3% of the results were missing if a library had each recording twice, and a description did not fit into a hit.

**Cause.** The hit has the digest of one copy's description, chosen at random. To answer the request for it, the holder ran the random search again, and sent nothing if that chose another copy.

**Fix.** The holder compares the digest with each copy that its library offers by name. It still answers only for the ticket's group, and only a digest that the requester already has.

**Cost.** The copies are charged to the budget for lists.

**Test.** `recording_with_several_long_names_is_found_by_every_search`.
