# A reused file name deleted the only copy of an older recording

**Found by** an independent test of deposits and mirrors.

**Symptom.** A deleted `REC001.mp3` was kept as missing, until a new recording got that name.

**Cause.** Other content at a record's path counted as an edit, and an edit as a withdrawal.

**Fix.** Other content at the path never deletes. It hides the old file if it comes within an hour of the deletion and before a restart, since an
editor may delete before it exports. Later it changes nothing. Hiding in every case was rejected: each recorder that reuses names would take its
earlier files off the network.

**Cost.** An edit that is exported under the old name after that window leaves the old version served, and shown as missing.

**Test.** `deposit_withdrawals::name_of_a_missing_file_can_be_reused_after_a_restart`. Before, the missing file disappeared.
`deposit::tests::ledger::path_of_a_deleted_file_is_reused_after_an_hour` has the window.
