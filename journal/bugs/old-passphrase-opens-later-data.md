# An old passphrase and an old copy open later data

**Found by** a review of [the limits on seizure](../seizure.md#what-remains).

**How it shows.** Whoever has an earlier passphrase and an earlier copy of `passphrase.vesna` can read what the node stored after the change.
Related, and without a test: keys can reach swap, their copies in `ring` are not zeroed, a stopped node keeps 22 minutes of route keys, and
a friendship's secret decrypts its recorded beacons.

**Cause.** A change of the passphrase seals the same master key again.

**Fix.** A change leaves a marker, and the next start replaces the master key through the staged copy that adds a passphrase. A running node restarts at once. Two earlier objections no longer held.
The restore has since made the recovery after a crash independent of what the old files are, and the database has the hash behind each keyed name of a tree or an unfinished download.

**Rejected.** Replacing the key within the command would make a change fail on a full disk and at a locked node, when it may be urgent.

**Cost.** A restart, and space for a second copy of the trees and the unfinished downloads. The trees of pending files are computed again.

**What remains.** An old copy of the directory also has the identity, the friendships' secrets, and the keys of the mirror and the deposits, which stay. So do the related limits above.

**Tests.** `secrets::changed_passphrase_replaces_the_master_key_and_loses_nothing`, and `old_passphrase_and_old_copy_open_no_later_data` in `vesna-store`.
