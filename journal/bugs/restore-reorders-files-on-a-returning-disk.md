# After a restore, a returning deposit disk released files out of order

**Found by** an independent test of the fix of [postponed files](returning-disk-releases-postponed-file.md).

**Symptom.** The publisher restored a backup and shared again while the custodian lacked its disk. When the disk returned, a scheduled release
had two recordings instead of one, the wrong one, or an edition before a recording that it names.

**Cause.** A regression of ab1f66a5. The restored ledger issues serials from 1 again. Both sides took any higher serial for a postponement, so
each file got the maximum of two unrelated serials.

**Fix.** The custodian raises a serial only if the other directory had that file withheld or under another serial, or deleted it. A restored
publisher keeps its own serial only if it postponed that file, or if the listed serial is due and would release the file at once.

**Failed attempt.** Taking any recorded withholding for a postponement changed nothing: a restored publisher sends `WithholdAbsent` before
each first commit.

**Cost.** The ledger's records have the optional field `was_postponed`.

**Tests.** `returning_disk_keeps_its_order_after_a_restore_has_reissued_the_serials`,
`serials_that_were_reissued_after_a_restore_yield_to_those_of_an_old_disk` and
`file_that_was_postponed_after_a_restore_keeps_its_serial_on_an_old_disk`.
