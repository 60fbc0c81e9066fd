# A file is offered while another machine copies it (a limit of the design)

**Found by** an independent test of shares.

**Symptom.** `share add` or a start offers the part that has arrived. The next scan replaces it.

**Cause.** Both skip the quiet period, and the node cannot see that a remote writer has the file open. A write during the hashing is
noticed.

**Fix.** None. Between two writes, such a file has the same content and metadata as one that has just been completed. Only waiting tells
them apart, and a copy can pause for any time. A wait of 10 s would narrow the fault, but would delay every `share add` and `collection
create` that follows a copy, which the manual promises not to do.

**Cost.** None.

**Test.** `withdrawals::known_issue_share_is_added_during_a_copy_from_another_machine`.
