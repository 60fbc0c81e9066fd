# A hard link to a withdrawn file could not be shared

**Found by** an independent test of everyday use.

**Symptom.** The preview counted the link, and `share add` exited with 0, but it was not offered.

**Cause.** The next scan found the withdrawn path, and marked its identifier again, which both links have.

**Fix.** Naming a link records an exception for its path and identifier. The other link stays withdrawn, also after a rename.

**Cost.** One new kind of mark. The shared link is left out again if it is renamed.

**Test.** `withdrawals::hard_link_to_a_withdrawn_file_can_be_shared_again`.
