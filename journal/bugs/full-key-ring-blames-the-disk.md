# A timed rotation of 64 live keys blamed the disk

**Found by** an independent test of the core.

**Symptom.** Minutes after 63 forced rotations, the status said that the route keys could not be saved.

**Cause.** The limit's error was returned for a timed rotation too, and every error counts as a failed save.

**Fix.** A timed rotation of a full ring waits until the oldest key is erased, and the uptime is saved meanwhile.

**Cost.** None.

**Test.** `timed_rotation_of_a_full_ring_waits_without_an_error`.
