# An old passphrase and an old copy open later data (a limit of the design)

**Found by** a review of [the limits on seizure](../seizure.md#what-remains).

**How it shows.** Whoever has an earlier passphrase and an earlier copy of `passphrase.vesna` can read what the node stored after the change.
Related, and without a test: keys can reach swap, their copies in `ring` are not zeroed, a stopped node keeps 22 minutes of route keys, and
a friendship's secret decrypts its recorded beacons.

**Cause.** A change of the passphrase seals the same master key again.

**Considered, and not built.** The staged copy that adds a passphrase cannot change a key. It takes each tree's and unfinished download's hash
from its file name, which is a keyed hash in an encrypted directory, and its recovery after a crash assumes that every old file is plaintext.

**Why it stays open.** A second way to rewrite the whole directory risks the only copy of an identity, and gains little: an old copy of the
directory also has the identity, the friendships' secrets and the mirror's key, which a new master key would not replace. The remedy is a new
identity, as the volunteers' page now says.

**Test.** `known_issue_old_passphrase_and_old_copy_open_later_data`, expected to fail.
