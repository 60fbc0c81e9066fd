# After a restore, an inner share inherited the withdrawals of other shares

**Found by** `model::library_agrees_with_the_model`, seed 2, in CI. It does not depend on timing.

**Symptom.** A node was restored at its old paths, with `radio/01.mp3` withdrawn. After `share add radio/voices`, the next acceptance withdrew the unrelated `radio/voices/01.mp3`. Nothing was offered wrongly.

**Cause.** Each share that the backup did not name was taken for any former share that had moved, even for the share around it. This reached `share accept radio` once the look-up walked inner shares.

**Fix.** A former share whose directory exists, and is shared at its own path, stands for an inner share only if that has its name. The model is unchanged.

**Limits.** An outermost share with a new path may still be any former one, and an inner share may be any that is absent or not shared again. So such a share can still have a namesake withdrawn, until a command names it.

**Test.** `backup::catch_up::inner_share_inherits_no_withdrawal_from_a_share_that_has_kept_its_path`.
