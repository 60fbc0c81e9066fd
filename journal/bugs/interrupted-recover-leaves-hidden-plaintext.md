# An interrupted `deposit recover` left a hidden copy that the wipe missed

**Found by** an independent test of the operator's tools.

**Symptom.** After Ctrl-C, a `.part` file with the start of the recording stayed in the destination, and the wipe exited with status 0.

**Cause.** Only a destructor deleted the file.

**Fix.** The file is recorded in `temporary/` first, like those of the node. The next start or a wipe deletes it.

**Cost.** The partial file stays until then. The command needs space in the data directory, and a destination directory whose path is
Unicode.

**Test.** `deposit_commands::wipe_deletes_the_partial_file_of_a_killed_recovery`. Before, the file stayed.
