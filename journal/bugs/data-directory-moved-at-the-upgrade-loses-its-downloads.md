# A data directory that moved at the upgrade lost its downloads

**Found by** an independent test of the operator's tools.

**Symptom.** A data directory of 0.2.0 was moved before its first start with this release. The downloads in it were `missing`, and the wipe
kept them.

**Cause.** A list of 0.2.0 lacks the path of its data directory.

**Fix.** That path is inferred from a missing download whose relative path exists in the new directory, if the list has no file there.

**Cost.** None.

**Test.** `relocation::tests::list_without_a_data_directory_is_relocated`.
