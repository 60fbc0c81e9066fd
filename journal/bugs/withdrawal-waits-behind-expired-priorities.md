# A catalog's withdrawal waited behind expired priorities (a limit of the design)

**Found by:** a review of the code. A withdrawn file stayed offered, possibly for months, on mirrors that had it from an expired
priority shard.

**Cause.** The withdrawal was only in the file's own shard, which those mirrors do not read.

**Fix.** Each withdrawal is repeated in a priority shard without files, which every mirror reads. Earlier releases take it for a usual
priority shard.

Rejected: a list in the edition, which earlier releases could not read. Cost: each mirror fetches one small shard for each edition that
withdraws. The limit of 5%, and the return of hidden copies at a revocation, stay: a mirror cannot tell the maintainer from whoever has
seized the key.

No change to a mirror can lift that limit and keep its promise against a seized key: both send the same signed bytes. The test below requires
that 10% are hidden, and the promise that at most 5% are. Hiding all at once and limiting only the deletion would let a seized key take the whole archive offline.

**Tests.** `withdrawal_has_precedence_on_a_mirror_that_no_longer_takes_the_shard` in
`crates/vesna-proto/src/endpoint/mirror/tests/preservation.rs`; the file stayed offered.
`known_issue_large_withdrawal_stays_offered_by_mirrors` shows what stays.
