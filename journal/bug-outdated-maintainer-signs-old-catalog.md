# An outdated maintainer signed an old catalog

**Found by:** a review of the code. A restored disk image, or a second node with the key, signed a catalog without the newer files, and
with a winning serial.

**Cause.** A node searched for a newer edition only until its moved key had signed once.

**Fix.** It searches before every change, unless it made another within 5 s or has no friend. Offline, it refuses. `catalog restore
HASH` searches too, so that its serial wins.

Rejected: letting mirrors ignore an edition that drops files without withdrawing them. That is also how a successor undoes a seized
key's additions. Cost: 8 s for each command, and no change while offline. A newer edition whose holders are all offline is not found.

**Tests.** `maintainer_with_an_outdated_catalog_signs_nothing_until_it_has_restored_the_newest` in `end_to_end/mirror_faults.rs`;
fb2d487 signed.
`known_issue_outdated_maintainer_signs_while_the_newer_edition_is_offline` shows what stays.
