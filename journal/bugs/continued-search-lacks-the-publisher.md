# A continued search was complete without the known publisher

**Found by** an independent test of the changes to searches. The [lookup of a signer](search-shows-a-revoked-edition-as-signed.md) had caused it.

**Symptom.** A search whose timeout ended during that lookup listed the collection without its publisher. Its continuation was `complete`, and never named one.

**Cause.** The hits that waited for the lookup were dropped at the timeout.

**Fix.** They go on waiting, and a continuation repeats the lookup. That alone changed nothing that a user sees, since a continuation omits earlier results. It now repeats one that has gained a publisher.

**Cost.** A script can see that hash twice.

**Test.** `continued_search_names_the_signer_whose_lookup_its_timeout_has_ended`.
