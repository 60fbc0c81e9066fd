# A continued search was complete without the known publisher

**Found by** an independent test of the changes to searches. The [lookup of a signer](search-shows-a-revoked-edition-as-signed.md) had caused it.

**Symptom.** A search whose timeout ended during that lookup listed the collection without its publisher. Its continuation was `complete`, and never named one.

**Cause.** The hits that waited for the lookup were dropped at the timeout.

**Fix.** They go on waiting, and a continuation repeats the lookup. That alone changed nothing that a user sees, since a continuation omits earlier results. It now repeats one that has gained a publisher.

**What that broke.** An independent test found that a script with timeouts of 10 s or less could continue for ever. A key now gets two lookups at most:
`search_ends_although_each_timeout_is_shorter_than_the_signers_lookup`.

**Cost.** A script can see that hash twice. With such timeouts, it never sees the publisher.

**Test.** `continued_search_names_the_signer_whose_lookup_its_timeout_has_ended`.
