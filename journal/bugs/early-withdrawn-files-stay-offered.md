# Withdrawn files of an early edition stayed offered (a limit of the design)

**Found by:** an independent test of mirrors. Of 3 withdrawn files among the first 20 of 100, a mirror hid one.

**Cause.** The limit of 5% for each generation of copies, which stops a seized key that fills a mirror first, also limited hiding.

**Fix.** A withdrawn copy is hidden within 5% of all copies, as on fb2d487. Its 30 days begin only within the limit of its generation, which
also still holds for renames and for copies that are merely unlisted.

Cost: a seized key that fills a mirror can again hide every earlier copy, until it is revoked or the catalog is restored. It erases no more
than before. A mirror cannot tell that from an honest withdrawal, and hiding can be undone, whereas serving a withdrawn file cannot.
Merging old generations was rejected: the key can wait, and a recent withdrawal would still be ignored.

**Tests.** `withdrawals_from_the_first_edition_are_limited_by_the_size_of_the_whole_mirror` (4 of 5 stayed offered before),
`seized_key_erases_no_more_by_filling_the_mirror_first` and `known_issue_seized_key_withdraws_more_by_filling_the_mirror_first` in
`crates/vesna-proto/src/endpoint/mirror/tests/preservation.rs`.
