# An unplugged disk deleted the offered edition

**Found by** an independent test of deposits and mirrors, and the test of the upgrade from fb2d487, whose copied directory is verified again at
its start.

**Symptom.** While edition 2 waited, unmounting the share deleted edition 1, and the stable link failed.

**Cause.** An edition counted as superseded only while the library listed its successor, and otherwise as withdrawn.

**Fix.** The ledger stores the link to the successor, and deletes the old edition only once that is released. An edition that was released while
the publisher was offline was dropped in the same way, so that decision now needs a current report.

**Cost.** None.

**Test.** `tests/disk/cases/publisher.sh`, which fails on the old code, and `upgrade_fb2d487::directories_open_whole`, which lacked the edition.
