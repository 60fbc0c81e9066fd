# A stable link printed a directory that was moved

**Found by** an independent test of the fixes to downloads.

**Symptom.** The directory was renamed with a cover in it, or moved to the trash of its disk. `get` exited with 0 and printed the old path.
An edition that added a file left the others in the trash.

**Cause.** Members count as completed wherever they are found, and a stable link verifies no completed member.

**Fix.** The check of the signed names, which ends each request, also reports an absent directory. The members are then copied back. The
check before a request does the same for members in the trash, before a new file creates the directory.

**Cost.** A moved collection takes its space twice after such a request.

**Test.** `edition_directory::stable_link_restores_a_directory_that_was_not_followed` and
`next_edition_restores_a_directory_from_the_trash`, with `next_edition_leaves_a_single_episode_in_the_trash` as its control.
