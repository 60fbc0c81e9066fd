# A search stayed complete after its own entry was lost

**Found by** an independent check of clients' histories.

**Symptom.** The searcher's only entry was killed after the first hit. The list ended as `complete` with 1 of 6 files.

**Cause.** The round ended after 3.5 s, and the link timed out after 5 s. The query was then scheduled again, but the claim was not
withdrawn.

**Fix.** A complete search whose query is due reports that it is paging. It so ends as `offline`, or waits for the answers through another
entry.

**Cost.** A list that was whole is also not called complete, if the entry is lost within 12 s of its query.

**Test.** `list_is_not_complete_while_its_query_waits_for_a_lost_entry` in the simulator, which saw one of two files and `Complete` before.

**Relative.** An independent test of this fix paused the searcher without a network for 14 s, so that the loss was noticed too late. A round
that ends over 2 s late is now checked by a page: `round_that_ends_during_a_pause_is_checked`.
