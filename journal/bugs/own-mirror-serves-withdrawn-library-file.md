# A node's mirror served a file that its user had withdrawn

**Found by:** an independent test of recent fixes. After `share remove` of a listed file that nobody else had, the node still served it.

**Cause.** Since b57af85 the mirror imported files from the library, and a withdrawal does not affect the mirror's copies.

**Fix.** That import is reverted, so no job of the mirror reads a shared recording either. Cost: a
[milder bug](mirror-never-copies-own-library.md) returned, until `mirror import`.

A copy that the mirror fetched from another holder stays offered. `share remove` omitted it from the remaining copies, and now reports it,
in the page and the API too. Purging it unasked was rejected: it may be the archive's last copy, and its disappearance would link the mirror to
the library.

**Tests.** `own_mirror_does_not_offer_a_withdrawn_file_of_the_library` and
`share_removal_reports_the_copy_in_the_own_mirror` in `end_to_end/mirror_faults.rs`.
