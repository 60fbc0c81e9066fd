# A node's mirror served a file that its user had withdrawn (partly fixed)

**Found by:** an independent test of recent fixes. After `share remove` of a listed file that nobody else had, the node still served it.

**Cause.** Since b57af85 the mirror imported files from the library, and a withdrawal does not affect the mirror's copies.

**Fix.** That import is reverted, so no job of the mirror reads a shared recording either. Cost: a
[milder bug](bug-mirror-never-copies-own-library.md) is open again.

**Open.** As in fb2d487, a copy that the mirror fetched from another holder stays offered, and `share remove` does not mention it.

**Tests.** `own_mirror_does_not_offer_a_withdrawn_file_of_the_library` and
`known_issue_share_removal_does_not_mention_the_copy_in_the_own_mirror` in `end_to_end/mirror_faults.rs`.
