# An interrupted wipe lost its list of downloads

**Found by** an independent test of the operator's tools.

**Symptom.** After Ctrl-C, a second `wipe --downloads` could delete no download.

**Cause.** The keys are destroyed first, so the only list is in the memory of the command. Storing it would leave evidence.

**Fix.** The command outlasts a hangup and the first Ctrl-C, at which it says what a second one leaves.

**Cost.** Abandoning a wipe takes two Ctrl-C. A kill or a power loss still loses the list.

**Test.** `wipe::wipe_outlasts_one_interruption_and_its_terminal`.
