# A dropped path of a waiting request fails another `get` (open)

**Found by** an independent test of the fixes to downloads.

**Symptom.** `get LINK --only 1.ra` waits while an edition drops that file. `get LINK --only 2.ra` then fails, naming `1.ra`. Repeating it
works.

**Cause.** A regression of 1fa98f1. `find_replaced_request` merges both selections, and one unmatched path fails the whole request.

**Fix.** None was tried.

**Cost.** None.

**Test.** None yet.
