# An episode of two programmes was fetched twice

**Found by** an independent test of downloads and editions.

**Symptom.** Two collections shared the transfer of one file. When the first had saved it, the other fell to 0 bytes and fetched it again.

**Cause.** A stranger's collection may copy no file from outside its directory, since its author could test which files the user has.

**Fix.** An entry that was active when the network delivered the last chunk copies the saved file. The author learns nothing new: sharing a running transfer already withheld that file's locator.

**Cost.** None.

**Test.** `programme_identity::episode_of_two_programmes_is_received_once`.
