# A mirror offered a hidden, withdrawn file again

**Found by** an independent test with shifted clocks.

**Symptom.** Of 40 files, 4 were withdrawn. After 30 days the mirror deleted 2 and hid the others. Four hours later it offered one of those.

**Cause.** The limit of 5% counted the copies that the same review deleted. The next review had a lower limit, and offered what exceeded it. A purge
did the same.

**Fix.** The limit omits expired copies, and a withdrawn copy that is hidden stays so. It is charged before any other is hidden.

**Cost.** After a purge or a loss of copies, more than 5% of the rest can be hidden.

**Test.** `hidden_withdrawn_file_is_not_offered_again_when_the_mirror_shrinks` in `crates/vesna-proto/src/endpoint/mirror/tests/preservation.rs`.
