# A download of a large batch gets no byte for 30 s (open)

**Found by** an independent test of routes and transfers.

**Symptom.** Of 150 downloads from one slow holder, some have no byte after 35 s, and no break is reported. That violates `NoStall`.

**Cause.** A node limits its circuits, and one queued download gets [a turn](slow-holder-blocks-fast-download.md) each second. The
others show `queued`.

**Why it stays open.** No schedule keeps the rule for every batch: a chunk for each of 20,000 downloads in 30 s is 87 Mbit/s. More turns
would move the limit, and each wastes a window of chunks. Reporting `congested` for a download that has no circuit would satisfy the
checker with a false reason.

The members of a collection or a shard [take turns on one route](../groups.md), at most 16 long files at a time, so they now wait from the 17th on. That was chosen:
they finish one after another, and the line carries fewer errors.

**Test.** `known_issue_large_batch_from_one_holder_stalls_without_a_break`.

**A [backlog](../backlog.md#cost)** makes this begin at 17 downloads on a slow line, and at 9 beside a slow stream. The old bug, in which no file completed, was worse.
