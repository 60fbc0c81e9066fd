# Copies lose the last words of long texts (a limit of the design)

**Found by** an independent test of limits.

**Symptom.** A search for the innermost of many long directory names finds a file at its publisher, and not at a custodian or a mirror.

**Cause.** A deposit's messages cut each text at 512 bytes, and a shard at 255.

**Why it is open.** No fix was built. It needs new versions of three formats. A custodian of an earlier release refuses a longer text. Such a mirror
cannot read a new shard, and would miss its withdrawals. And a copy has 4 KiB for its whole description, less than a path and tags can take.
Cutting the other end would only lose other words.

**Tests.** `known_issue_deposit_cuts_a_text_at_512_bytes` and `known_issue_catalog_cuts_a_text_at_255_bytes` in `vesna-proto`.
