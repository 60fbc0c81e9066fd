# A dropped path of a waiting request failed another `get`

**Found by** an independent test of the fixes to downloads.

**Symptom.** `get LINK --only 1.ra` waited while an edition dropped that file. `get LINK --only 2.ra` then failed, naming `1.ra`. A mistyped
path did the same.

**Cause.** A regression of 1fa98f1. Both commands share one request, and one unmatched path failed all of it.

**Fix.** A request that has merged the selections of several commands fails only if none of them matches a file. Each `get --only` checks at
its end that its own paths were saved.

**Cost.** A new optional field in requests.vesna. A client of the API whose selection was merged must look at the members.

**Test.** `edition_replacement::unknown_path_fails_only_the_get_that_has_selected_it`.
