# A returning deposit disk released a postponed file early (ended in 0.3.0)

**Found by** an independent test of the fixes of deposits.

**Symptom.** While the custodian lacked its disk, the publisher took a waiting file out of the share, released a later one, and put the first
back. When the disk returned, that file was released at once.

**Cause.** The copy on the disk kept its former serial, which the publisher adopted from the custodian's list and then included in the
repeated release. For a renamed file, this was a regression of ecde0895: before it, the custodian withheld that copy.

**Fix.** The custodian records the last serial with the path, and raises that of a waiting copy when its directory returns. The publisher
keeps its own serial if the list has a lower one that is not released, and commits it before any release. That also covers an old disk
image and an older custodian, once the publisher has connected.

**Open.** After a restore, a file that is withdrawn and shared again while the disk is absent keeps its former serial, since neither side keeps
the hash of a deleted file. Raising every serial covered that, but [reordered other files](restore-reorders-files-on-a-returning-disk.md).
`known_issue_file_that_is_withdrawn_and_shared_again_after_a_restore_keeps_its_turn` shows it.

An independent test of the last fix showed the same for a file that was missing at the restore, and at any time after it, since
`is_replacement` is never cleared. Under a new name, both cases are a regression: 7f0a45b withheld the renamed copy, which then got its new
serial. That withholding released the next episode early after any rename during the disk's absence, without a restore, so it was not brought back.

**Cost.** The records `deposit-originals` and `deposit-substitutes` have the optional field `last_serial`.

**Tests.** `returning_disk_releases_a_postponed_file_last_while_the_publisher_is_offline`, its variant for a renamed file, and
`repeated_release_skips_a_postponed_file_on_an_old_disk`.
