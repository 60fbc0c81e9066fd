# A deleted download directory failed the next edition

**Found by** an independent test of the fixes to downloads.

**Symptom.** `get` reported an absent disk, while the node created the directory and fetched two of four episodes.

**Cause.** The old members were `disk_absent`, and a request for the added files did not run them again.

**Fix.** A request for a signed collection runs them again if the recorded mount point and device show that their disk is mounted. A first
attempt without that condition failed every completed episode of an unmounted disk, and was undone.

**Cost.** A download directory that was renamed counts as deleted, so its episodes are fetched again. An unsigned collection still needs
`--all`, since its author must not learn which files were kept.

**Test.** `edition_directory::next_edition_fetches_the_episodes_of_a_deleted_download_directory`.
