# An interrupted import went on as a network download

**Found by:** an independent test of the listener's tools.

**Symptom.** After a stop of the node or a full disk during `collection import`, the node searched the network for each remaining file, without a command or a notice. The user's entry saw a programme that had come on a stick.

**Cause.** An import was stored as an ordinary request. Only its source, which lives as long as the command, kept its files from the network.

**Fix.** A file that only an import has selected never gets a transfer. If the storage lacks its content, it is paused, and it is stored as paused. `get`, `download resume` or a repeated import goes on with it. No format has changed.

**Cost.** A node with an online entry still looks up the programme's link once, to learn of a revocation.

**Tests.** `crates/vesna-downloads/tests/machine/imports.rs`.
