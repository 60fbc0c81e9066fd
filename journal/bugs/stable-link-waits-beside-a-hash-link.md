# A stable link waited for a replaced edition beside a hash link (ended in 0.3.0)

**Found by** the author of the fix for [a lost selection](replaced-request-loses-its-selection.md), as its cost.

**Symptom.** The request of a stable link waited for a replaced edition, and a hash link requested the newest. The first never ended.

**Cause.** The request lost its link, both when its lookup found a hash that another request had, and when any edition of the link was opened.

**Fix.** It takes the newest hash all the same. The first of the two requests to be opened gets both selections, and the second takes over
its files, as a next edition does. An edition whose link a running request waits for is opened only after a new lookup, so that request
moves to it at once, and never to an older one.

**Cost.** Such a hash link waits 8 s, from which its holder can tell that the user has asked for the collection before. The list is read twice.

**Open.** A request that both links share keeps its hash. Separate requests were considered and not built: a message with both links of one
edition would then always make two, and `get` could see one vanish before it is opened. A paused request still loses its link when another
edition is opened, since resuming it would fetch a collection that the user has deleted meanwhile.

**Tests.** `downloads::request_for_a_replaced_edition_completes_when_a_hash_link_opens_the_newest`, and in `replacement`,
`stable_link_takes_the_edition_that_a_hash_link_requests_and_both_keep_their_files` and
`running_request_keeps_its_stable_link_when_another_edition_is_opened`.
`known_issue_stable_link_waits_in_a_request_that_a_hash_link_shares` and
`known_issue_paused_request_loses_its_stable_link_when_another_edition_is_opened` show what is open.
