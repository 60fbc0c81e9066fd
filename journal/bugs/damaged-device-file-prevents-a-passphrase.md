# A damaged replaceable file prevented a passphrase

**Found by:** an independent test of the operator's tools.

**Symptom.** After one flipped bit in `devices.vesna` or `serial-marker.vesna`, the node ran, but each `vesna passphrase` failed with "is damaged".

**Cause.** The encryption failed at every document with a wrong checksum, also one that the node does without.

**Fix.** Only the header of such a document is kept, so it stays damaged and has no plain text. The command still refuses to overwrite the remains of an irreplaceable document, or of both keys of a mirror.

**Test.** `damaged_replaceable_document_does_not_prevent_a_passphrase` in `crates/vesna-store/tests/store/directory.rs`.
