# A withdrawn hard link was offered after a rename

**Found by** an independent test of 6f22137.

**Symptom.** One of two hard links was withdrawn, and the other shared. After a rename, a friend's search found the withdrawn one.

**Cause.** The grant for the shared link removed the marks on the content and on the identifier, which both links have.

**Fix.** The exception for a shared link is reverted, with its kind of mark. A stored mark of that kind has no effect.

**Cost.** [A hard link to a withdrawn file](hard-link-of-a-withdrawn-file-cannot-be-shared.md) cannot be shared.

**Test.** `withdrawals::withdrawn_file_stays_left_out_after_its_hard_link_is_added_and_it_is_renamed`.
