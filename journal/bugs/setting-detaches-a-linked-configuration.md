# Saving a setting replaced a linked `config.toml`

**Found by** an independent test of the operator's tools.

**Symptom.** A `proxy` that was later added to the link's target had no effect.

**Cause.** The new file was renamed over the link.

**Fix.** `replace_file` replaces the link's target.

**Regressions,** found by an independent test of that fix. With a read-only target, a restore destroyed the identity and then failed; such
a link is replaced again. The wipe left the proxy in the target without a word; it now names that file, which is the user's.

**Cost.** With a linked file, the wipe exits with status 1.

**Test.** `input::setting_is_saved_in_the_target_of_a_linked_configuration`, `wipe_names_the_target_of_a_linked_configuration`, and
`configuration_that_is_linked_to_a_read_only_disk_is_replaced` in `tests/disk`.
