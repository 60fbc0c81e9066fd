# Saving a setting replaced a linked `config.toml`

**Found by** an independent test of the operator's tools.

**Symptom.** A `proxy` that was later added to the link's target had no effect.

**Cause.** The new file was renamed over the link.

**Fix.** `replace_file` replaces the link's target.

**Cost.** Saving fails if the target's directory is read-only. The wipe deletes only the link.

**Test.** `input::setting_is_saved_in_the_target_of_a_linked_configuration`.
