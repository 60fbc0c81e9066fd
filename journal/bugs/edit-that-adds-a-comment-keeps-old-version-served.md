# The old version stayed served if the new one was not offered

**Found by** an independent test of deposits and mirrors, and a test of the page, with a file whose comment had been accepted.

**Symptom.** A stranger fetched the uncut version while the cut one waited for its review.

**Cause.** Only content that was offered by name counted as a replacement.

**Fix.** Any indexed, non-empty content at the path hides the old version, and the status and the page count it.

**Cost.** None.

**Test.** `deposit_withdrawals::each_kind_of_edit_hides_the_old_version_which_can_be_recovered_or_withdrawn`. Before, a search found this file.
