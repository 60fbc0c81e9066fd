# `..` after an absent directory passed the guard on the node's directories

**Found by** an independent test of the operator's tools.

**Symptom.** `DATA/absent/../partial/` was accepted as an output directory.

**Cause.** The absent part of the path was compared without resolving `..`.

**Fix.** It is resolved, and the result is checked again.

**Cost.** None.

**Test.** `input::output_path_does_not_reach_the_data_directory_through_an_absent_one`.
