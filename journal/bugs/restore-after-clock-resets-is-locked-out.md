# A restore after starts with a reset clock was locked out

## Found

An independent test of the links. A node started twice with a reset clock after its backup was made. Once that backup was restored, its
friend answered no dial.

## Cause

A regression of `bug-unsaved-dial-serials-lock-a-node-out.md`. Each such start begins an epoch of serial numbers, but a restore skipped only
one, so its dials were replays.

## Fix

A restore skips a quarter of the remaining epochs. The result depends only on the backup, so a second restore behaves as before.

Cost: a backup covers 510 such starts, and each restored generation a quarter fewer. After about 25 generations, each a backup of a restored
node, a friendship has no epoch left, and a restore needs a correct clock.

## Test

`serials::a_backup_connects_after_many_starts_with_a_reset_clock` in `vesna-link/tests/virtual_time`. Before, two starts left no link.
