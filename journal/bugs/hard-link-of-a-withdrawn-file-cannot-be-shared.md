# A hard link to a withdrawn file could not be shared

**Found by** an independent test of everyday use.

**Symptom.** The preview counted the link, and `share add` exited with 0, but it was not offered.

**Cause.** The next scan found the withdrawn path, and marked its identifier again, which both links have.

**Failed attempt.** Naming a link recorded an exception for its path and identifier. The withdrawn link was then
[offered after a rename](withdrawn-hard-link-is-offered-after-a-rename.md), which is worse, so the exception was reverted.

**Fix.** The exception is back, but now the mark on the identifier stays while another link is withdrawn, so that link stays withdrawn under
any name. `share add` also exits with 1 whenever a file that it named is left out.

**Cost.** Naming a withdrawn file that has several links walks the shares. After a rename or an edit of either link, the shared one needs
`share add` again.

**Test.** `hard_link_to_a_withdrawn_file_can_be_shared`, `shared_hard_link_does_not_end_the_withdrawal_of_the_other` and
`share_add_fails_for_a_named_file_that_is_not_offered` in `withdrawals.rs`.
