# A restore brought back a removed address and an abandoned catalog

## Found by

An independent test of the fixes to the operator's tools.

## Symptom

A restore on the same computer kept its proxy, but put the home address back into invites. If that computer ran a mirror, it followed the
backup's catalog although the user had not agreed.

## Cause

[The merge of settings](restore-gives-back-consent.md) left out `advertised_addresses`, and tied the consent to the quota alone.

## Fix

An existing `config.toml` keeps its addresses, and the backup's catalog is followed only with the consent.

## Cost

Without it, a mirror that stays on follows nothing until `mirror follow`.

## Test

`operator::restore_returns_to_no_abandoned_address_or_catalog`. Before, both were back.
