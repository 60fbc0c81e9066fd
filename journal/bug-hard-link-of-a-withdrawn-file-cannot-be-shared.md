# A hard link to a withdrawn file cannot be shared (open)

**Found by** an independent test of everyday use.

**Symptom.** The preview counted the link, and `share add` exited with 0, but it was not offered.

**Cause.** The next scan found the withdrawn path, and marked its identifier again, which both links have.

**Failed attempt.** Naming a link recorded an exception for its path and identifier. The withdrawn link was then
[offered after a rename](bug-withdrawn-hard-link-is-offered-after-a-rename.md), which is worse, so the exception was reverted.

**Test.** `withdrawals::known_issue_hard_link_to_a_withdrawn_file_cannot_be_shared`.
