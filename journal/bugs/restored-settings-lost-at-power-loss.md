# `init` and `backup import` could leave an identity without its settings

## Found by

An independent test of the operator's tools.

## Symptom

After a power loss, a new node refused to start for lack of `config.toml`, and `init` refused to run again. An imported one silently had the
backup's address instead of the chosen one.

## Cause

The missing flush of [the settings](proxy-setting-lost-at-power-loss.md), and three commit points: the identity was saved first, then
the backup's settings, then the local changes to those. The page's restore had a fourth, the new passphrase.

## Fix

Both write the final settings once, create the directory under the final passphrase, and save the identity last. The page's set-up shares
that code with the commands.

Writing the settings before the directory is locked was rejected: a refused or concurrent `init` would overwrite those of another node.

## Cost

None.

## Test

`new_node_survives_a_power_loss` in `tests/disk/cases/operator.sh` (on fb2d487: "the settings of init are lost"), and
`operator::failed_set_up_leaves_no_identity_and_can_be_repeated`, which guards the order. Its obstacle is a name that fb2d487 does not use,
so its failure there proves nothing.
