# A depositor's mirror served her own recording

**Found by:** an independent test of deposits and mirrors. A publisher with a custodian followed a catalog that listed her recording,
and her node answered for it.

**Cause.** Only the library was withheld, and not the mirror.

**Fix.** A node with a custodian offers no copy of a catalog's file, and its status says so. What it serves then does not depend on its
library at all. It goes on copying, and offers the copies again after `deposit stop`.

Rejected: omitting her files, since any member can read the catalog, and two tests would show a friend which files of a shard she
lacks. Omitting whole shards leaks the same on a mirror that stores most of a catalog. Serving them as any mirror does leaks nothing
about the library, but lets a friend confirm that she sends her recording, which a deposit promises to prevent. Cost: catalogs lose the
mirrors of depositors.

**Tests.** `mirror_of_a_depositor_offers_neither_her_recording_nor_a_gap_that_names_it` in `end_to_end/mirror_faults.rs`; fb2d487
offered both files.
