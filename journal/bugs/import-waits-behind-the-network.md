# An import hung behind episodes that waited for the network

**Found by:** an independent test of the listener's tools.

**Symptom.** During a shutdown, `collection import` never returned if a `get` of the same programme waited for earlier episodes. The stick's files stayed `queued`.

**Cause.** A collection starts its files in order, within a window. The import restarted only the transfers that had begun.

**Fix.** The import starts the file for which it waits, whatever the window holds.

**Cost.** Behind a full window, each file takes at least one poll of 50 ms.

**Test.** `import_does_not_wait_behind_episodes_that_wait_for_the_network` in `crates/vesna/tests/end_to_end/exports.rs`.
