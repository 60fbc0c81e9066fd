# A quota of 0 in the configuration left the catalog followed

**Found by:** an independent test of deposits and mirrors. A later quota, set for a deposit, copied the old catalog again.

**Cause.** The link was erased only when the quota fell while the node ran.

**Fix.** Any quota of 0 erases it, unless the user chose it while the mirror was off and has set no quota since. The page chooses in
that order.

Cost: one optional field. A restore that leaves the mirror off also forgets the link.

**Tests.** `quota_of_zero_at_a_start_forgets_the_catalog_but_no_purge` in `end_to_end/mirror_faults.rs`; on fb2d487 the status still
had the catalog.
