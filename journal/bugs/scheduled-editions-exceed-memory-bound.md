# Scheduled episodes of a long programme exceeded the memory bound

**Found by** an independent test of publishing.

**Symptom.** A publisher with a custodian, 3,000 episodes and 14 scheduled ones took 105 MB, and 74 MB after a restart, against a bound of 57. With 9,000 and 20, it took 361 MB, and 521 MB during a withdrawal.

**Cause.** Each scheduled episode has an edition of its own, which repeats the whole list. Of a heap of 88 MB at the peak, 25 MB were the parsed editions of the old and the new record, 14 MB were copies of
their bytes, and 36 MB were four copies of the database's row, which had every edition in hexadecimal.

**Fix.** An edition is a list of content-defined segments of about 2 KiB. The editions of a collection share them in memory, with the deposit too, and the row stores each once. Earlier editions are parsed one at a
time, when they are needed. The peak of the heap is 19 MB.

A difference from the newest edition was not built: after a directory is renamed, each earlier edition differs from that in full, although they resemble each other.

**Cost.** The row of a collection with earlier editions has a new form, and the old one is read. The manifest still has 16 bytes for each file of each waiting edition, as the wire format does.

**Tests.** `scheduled_episodes_of_a_long_programme_stay_within_the_memory_bound`, and `earlier_editions_are_stored_once_and_read_from_their_earlier_form`.
