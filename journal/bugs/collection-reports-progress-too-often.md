# A collection reported its progress dozens of times a second

**Found by** an independent test of the API.

**Symptom.** A collection of 200 small files caused over 100 `download_progress` events a second.

**Cause.** Each change of a member reported the sum at once.

**Fix.** The sum is reported with the periodic report. A change of state still is at once.

**Cost.** Progress is up to a second older.

**Test.** `collection_reports_its_progress_once_a_second`.
