# A restart dropped a request after the list was lost

**Found by** an independent test of the fixes to downloads.

**Symptom.** After the loss of `requests.vesna`, a new request for a deleted download vanished at the next start.

**Cause.** Request IDs began at 1 again, so the request matched the completion in a tombstone.

**Fix.** New IDs are above those of all records and tombstones.

**Cost.** None.

**Test.** `edition_model::request_after_a_lost_list_survives_a_restart`.
