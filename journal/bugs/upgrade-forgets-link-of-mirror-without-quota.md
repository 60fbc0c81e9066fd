# An upgrade forgot a link that was chosen while the mirror was off

**Found by:** an independent test of upgrades from fb2d487.

**Cause.** A start with a quota of 0 erases the link unless it `is_awaiting_quota`. Documents of fb2d487 lack that field, which was read as false.

**Fix.** An absent field means that the link waits for a quota, unless the data directory has a mirror's key or copies.

**Test.** `upgrade_keeps_a_link_only_if_it_was_chosen_while_the_mirror_was_off` in `end_to_end/mirror_faults.rs`.
