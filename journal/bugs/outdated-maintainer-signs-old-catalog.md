# An outdated maintainer signed an old catalog (open for snapshots)

**Found by:** a review of the code. A restored disk image, or a second node with the key, signed a catalog without the newer files, and
with a winning serial.

**Cause.** A node searched for a newer edition only until its moved key had signed once.

**Fix.** It searches before every change, unless it made another within 5 s or has no friend. Offline, it refuses. `catalog restore
HASH` searches too, so that its serial wins.

Rejected: letting mirrors ignore an edition that drops files without withdrawing them. That is also how a successor undoes a seized
key's additions. Cost: 8 s for each command, and no change while offline. A newer edition whose holders are all offline is not found.

**Mirrors no longer erase what such an edition omits.** A maintainer withdraws every recording that it removes. So a recording that
leaves its shard without a withdrawal, under the same key and title, stays offered. Another key's edition still unlists it. A rollback
with `catalog restore HASH` repeats the files that it removes in the list of withdrawals. Cost: 12 bytes of state for each such copy, and
a rollback by fb2d487, or by a node that never had the later edition, leaves its files until the key changes or they are purged.

**A restored or copied directory waits.** It knows that its key has moved, and marks its catalogs, since any other signature ends that state. It signs one only after another node
has offered its edition, or after `catalog restore LINK`. Cost: a maintainer who moves the data directory needs a mirror online once, or that command.
Requiring an answer for every change was rejected: it would refuse each withdrawal while the mirrors are offline, and a mirror that is as old as the snapshot would answer anyway.

**Open.** For a snapshot of a whole disk, or a second node with the key, the signing cannot be prevented: the node's disk and all that it receives are those of a current maintainer whose
mirrors are offline. For the same reason, a mirror takes a file that the outdated edition lists again for an undone withdrawal.

**Tests.** `crates/vesna-proto/src/endpoint/mirror/tests/omissions.rs`, and
`mirror_keeps_a_file_that_an_outdated_maintainer_omits_but_not_one_that_is_rolled_back`.
`maintainer_with_an_outdated_catalog_signs_nothing_until_it_has_restored_the_newest` in `end_to_end/mirror_faults.rs`;
fb2d487 signed. `copied_directory_signs_no_catalog_until_a_mirror_confirms_it`.
`known_issue_outdated_maintainer_signs_while_the_newer_edition_is_offline` shows what stays.
