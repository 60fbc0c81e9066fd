# A replaced request lost its selection

**Found by** an independent test of the fix for replaced editions.

**Symptom.** A request for a whole collection completed with the one file of a later `--only`.

**Cause.** The replacement gave two requests one hash, and the first followed the second as its next edition.

**Fix.** A repeated stable link takes over the waiting request, with both selections. No replacement creates a duplicate.

**Cost.** The stable link [waited beside a hash link](stable-link-waits-beside-a-hash-link.md). That fix allows the duplicate again, and
merges the selections.

**Test.** `replacement::repeated_stable_link_takes_over_the_waiting_request_and_its_selection`.
